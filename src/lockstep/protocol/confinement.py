"""Which files a run's processes may use on a shared cluster, beyond the installed software."""

from msgspec import Struct, json

MEMORY_VARIABLE = "LOCKSTEP_SHM_FOLDER"
"""In a confined process, it names the folder that takes the place of /dev/shm."""

NO_LANDLOCK = (
    "the kernel cannot confine tasks, which takes Linux 5.13 or later with Landlock turned on. "
    "If every user may read and change all that this account can, add `confine = false` to the "
    "cluster file"
)


class Allowance(Struct, frozen=True, forbid_unknown_fields=True):
    """What the operator has set. Each host expands `~` and `$VARIABLES` itself."""

    readable: tuple[str, ...] = ()
    writable: tuple[str, ...] = ()
    hidden: tuple[str, ...] = ()  # They stay closed even below an allowed folder.
    keys: tuple[str, ...] = ()  # Files that are hidden, with all that look like keys beside them.

    def __str__(self) -> str:
        """As `lockstep node --confine` takes it."""
        return json.encode(self).decode()


class Confinement(Struct, frozen=True):
    """Of one run on one node."""

    allowance: Allowance
    program: str  # Its unpacked bundle.
    home: str  # Its user's, for caches.
    scratch: str
    memory: str
