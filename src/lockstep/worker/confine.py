"""`python -m lockstep.worker.confine CONFINEMENT COMMAND...` becomes that command, confined.

It starts outside the user's files, so that nothing of theirs can be loaded before.
"""

import contextlib
import os
import site
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from lockstep import landlock, linux, locks, preload
from lockstep.protocol.confinement import MEMORY_VARIABLE, Confinement

_SYSTEM = "/usr /bin /sbin /lib /lib32 /lib64 /etc /opt /proc /sys /nix/store /gnu/store"
_NAME_SERVICES = "/etc/resolv.conf /run/nscd /run/systemd/resolve /run/systemd/userdb /var/lib/sss"
_SEARCH_PATHS = ("PATH", "LD_LIBRARY_PATH", "LIBRARY_PATH", "CPATH", "LAMMPS_POTENTIALS")
_DEVICES = "null zero full random urandom stdout infiniband hfi1* cxi* xpmem nvidia* kfd dri"
_OF_THE_ACCOUNT = ("XDG_", "SSH_AUTH_SOCK", "DBUS_SESSION_BUS_ADDRESS", "KRB5CCNAME", "SLURM_JWT")


def enter(confinement: Confinement) -> None:
    home, scratch, memory = map(Path, (confinement.home, confinement.scratch, confinement.memory))
    home.mkdir(0o700, parents=True, exist_ok=True)
    scratch.parent.mkdir(0o700, parents=True, exist_ok=True)
    for folder in (scratch, memory):
        os.set_inheritable(locks.hold_folder(folder), True)
    allowance = confinement.allowance
    hidden = [*map(_resolved, allowance.hidden)]
    rules: list[landlock.Rule] = [(confinement.program, landlock.READ)]
    rules += [(each, landlock.WRITE) for each in (home, scratch, memory, *_devices())]
    for names, rights in (
        ((*_software(), *allowance.readable), landlock.READ),
        (allowance.writable, landlock.WRITE),
    ):
        for path in set(map(_resolved, names)):
            rules += _around(hidden, path, rights)
    linux.die_first_without_memory()
    landlock.confine(rules)
    _redirect(home, scratch, memory)
    _remove_lost_kernels(Path(os.environ["NUMBA_CACHE_DIR"]))
    os.chdir(confinement.program)


def _software() -> list[str]:
    python = (sys.prefix, sys.base_prefix, *sys.path, str(Path(preload.__file__).parent))
    searched = (each for name in _SEARCH_PATHS for each in os.environ.get(name, "").split(":"))
    named = (*_SYSTEM.split(), *_NAME_SERVICES.split(), *python, *searched)
    return [each for each in named if each.startswith("/") and Path(each) != Path.cwd()]


def _devices() -> Iterator[Path]:
    return (path for pattern in _DEVICES.split() for path in Path("/dev").glob(pattern))


def _resolved(name: str) -> Path:
    return Path(os.path.realpath(os.path.expanduser(os.path.expandvars(name))))  # noqa: PTH111


def _around(hidden: Sequence[Path], path: Path, rights: int) -> Iterator[landlock.Rule]:
    """Landlock can only allow. So a folder above a hidden one gives way to what it holds now."""
    if not any(each.is_relative_to(path) for each in hidden):
        yield path, rights
    elif path not in hidden and os.access(path, os.R_OK):
        yield path, landlock.LIST
        for child in path.iterdir():
            yield from () if child.is_symlink() else _around(hidden, child, rights)


def _redirect(home: Path, scratch: Path, memory: Path) -> None:
    """Libraries then write where they may."""
    os.environ.setdefault("PYTHONUSERBASE", site.getuserbase())
    for name in [name for name in os.environ if name.startswith(_OF_THE_ACCOUNT)]:
        del os.environ[name]
    places = {"HOME": home, "NUMBA_CACHE_DIR": home / ".cache/numba", MEMORY_VARIABLE: memory}
    places |= dict.fromkeys(("TMPDIR", "TMP", "TEMP"), scratch)
    os.environ.update({name: str(path) for name, path in places.items()})
    if {" ", ":"} & set(library := preload.library()):  # The variable cannot hold those.
        (link := memory / f"preload-{os.urandom(8).hex()}.so").symlink_to(library)
        library = str(link)
    os.environ["LD_PRELOAD"] = f"{library} {os.environ.get('LD_PRELOAD', '')}".strip()


def _remove_lost_kernels(cache: Path) -> None:
    """A power cut empties the files that Numba has just written, and it then fails on them."""
    for path in cache.glob("*/*.nb[ic]"):
        with contextlib.suppress(OSError):
            if not path.stat().st_size:
                path.unlink()


if __name__ == "__main__":
    enter(msgspec.json.decode(sys.argv[1], type=Confinement))
    os.execv(sys.argv[2], sys.argv[2:])
