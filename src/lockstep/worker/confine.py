"""`python -m lockstep.worker.confine CONFINEMENT COMMAND...` becomes that command, confined.

It starts outside the user's files, so that nothing of theirs can be loaded before.
"""

import contextlib
import errno
import os
import site
import stat
import sys
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from lockstep import locks
from lockstep.folders import resolved
from lockstep.linux import landlock, oom, preload
from lockstep.protocol.confinement import MEMORY_VARIABLE, Confinement
from lockstep.worker import broker

_ETC = "/etc"
_SYSTEM = "/usr /bin /sbin /lib /lib32 /lib64 /opt /proc /sys /nix/store /gnu/store"
_NAME_SERVICES = "/etc/resolv.conf /run/nscd /run/systemd/resolve /run/systemd/userdb /var/lib/sss"
_SEARCH_PATHS = "PATH LD_LIBRARY_PATH LIBRARY_PATH CPATH LAMMPS_POTENTIALS LOCKSTEP_CACHE"
_DEVICES = "null zero full random urandom infiniband hfi1* cxi* xpmem nvidia* kfd dri"
_OF_THE_ACCOUNT = ("XDG_", "SSH_AUTH_SOCK", "DBUS_SESSION_BUS_ADDRESS", "KRB5CCNAME", "SLURM_JWT")
_FULL_DISK_RETRY_S = 0.5
_KEY_FILE_BYTES_MAX = 1 << 18


def enter(confinement: Confinement) -> None:
    home, scratch, memory = map(Path, (confinement.home, confinement.scratch, confinement.memory))
    for held in (_make_on_disk(home, scratch), locks.hold_folder(memory)):
        os.set_inheritable(held, True)
    allowance = confinement.allowance
    hidden = [*map(Path, allowance.hidden)]
    for key in map(resolved, allowance.keys):
        if not any(map(key.is_relative_to, hidden)):
            hidden += _keys_beside(key)
    rules: list[landlock.Rule] = [(confinement.program, landlock.READ), _thread_names()]
    rules += [(each, landlock.WRITE) for each in (home, scratch, memory, *_devices())]
    for names, closed, rights in (
        (_software(), [*hidden, *_private_below(resolved(_ETC))], landlock.READ),
        (allowance.readable, hidden, landlock.READ),
        (allowance.writable, hidden, landlock.WRITE),
    ):
        for path in set(map(resolved, names)):
            rules += _around(closed, path, rights)
    oom.die_early(oom.USER_CODE)
    landlock.confine(rules)
    broker.close_gaps(rules)
    _redirect(home, scratch, memory)
    _remove_lost_kernels(Path(os.environ["NUMBA_CACHE_DIR"]))
    os.chdir(confinement.program)


def _make_on_disk(home: Path, scratch: Path) -> int:
    """Waits while the disk is full, since that is no fault of the program. Holds the scratch."""
    while True:
        try:
            home.mkdir(0o700, parents=True, exist_ok=True)
            scratch.parent.mkdir(0o700, parents=True, exist_ok=True)
            return locks.hold_folder(scratch)
        except OSError as error:
            if error.errno not in (errno.ENOSPC, errno.EDQUOT):
                raise
        time.sleep(_FULL_DISK_RETRY_S)


def _software() -> list[str]:
    python = (sys.prefix, sys.base_prefix, *sys.path, str(Path(preload.__file__).parent))
    searched = (
        each for name in _SEARCH_PATHS.split() for each in os.environ.get(name, "").split(":")
    )
    named = (_ETC, *_SYSTEM.split(), *_NAME_SERVICES.split(), *python, *searched)
    return [each for each in named if each.startswith("/") and Path(each) != Path.cwd()]


def _devices() -> Iterator[Path]:
    return (path for pattern in _DEVICES.split() for path in Path("/dev").glob(pattern))


def _private_below(folder: Path) -> Iterator[Path]:
    """What this account may reach there, and others may not."""
    with contextlib.suppress(OSError):
        for entry in [*os.scandir(folder)]:
            with contextlib.suppress(OSError):
                is_folder = stat.S_ISDIR(mode := entry.stat(follow_symlinks=False).st_mode)
                if not mode & (stat.S_IXOTH if is_folder else stat.S_IROTH):
                    yield from [Path(entry)] * os.access(entry, os.X_OK if is_folder else os.R_OK)
                elif is_folder:
                    yield from _private_below(Path(entry))


def _keys_beside(key: Path) -> Iterator[Path]:
    """Other hosts' files, backups and a key's earlier versions tend to lie in the same folder."""
    yield key
    with contextlib.suppress(OSError):
        for path in key.parent.iterdir():
            with contextlib.suppress(OSError):
                mode = path.stat().st_mode
                if stat.S_ISREG(mode) and (not mode & stat.S_IROTH or _has_private_key(path)):
                    yield path.resolve()


def _is_key(path: Path) -> bool:
    """Such as an access file that `user add` has left beside the state folder."""
    with contextlib.suppress(OSError):
        mode = path.stat().st_mode
        return stat.S_ISREG(mode) and not mode & stat.S_IROTH and _has_private_key(path)
    return False


def _has_private_key(path: Path) -> bool:
    with path.open("rb") as file:
        return b"PRIVATE KEY-----" in file.read(_KEY_FILE_BYTES_MAX)


def _thread_names() -> landlock.Rule:
    """Libraries name their threads there, and `threads.exist` goes by the names."""
    folder = "/proc/self/task"
    os.set_inheritable(os.open(folder, os.O_PATH), True)  # Or Linux forgets it, and the rule.
    return folder, landlock.WRITE


def _around(hidden: Sequence[Path], path: Path, rights: int) -> Iterator[landlock.Rule]:
    """Landlock can only allow. So a folder above a hidden one gives way to what it holds now."""
    if not any(each.is_relative_to(path) for each in hidden):
        yield path, rights
    elif path not in hidden and os.access(path, os.R_OK):
        yield path, landlock.LIST
        for child in path.iterdir():
            if child not in hidden and not child.is_symlink() and not _is_key(child):
                yield from _around(hidden, child, rights)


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
