"""A vault on a disk that misbehaves while a file `DATA_DIR.FAULT` exists.

stall-SUFFIX   fsyncs of files with that suffix wait; `stalled` says that one does
fail-SUFFIX    one such fsync fails
slow           writes of bulk data wait
sluggish       reads beyond a file's first 4 MiB wait
bad-INODE      the first sector of that file cannot be read
ruined-NAME    the file of that name cannot be opened
scrubbing      if it is there at the start, days pass in moments
scrubbing-once the same, but only for the first check at rest
no-libssl      if it is there at the start, no OpenSSL library can be loaded
synced         a folder that gets each file as it was when its last fsync began
"""

import errno
import os
import sys
import time
from pathlib import Path

from lockstep.file_system import FileSystem
from lockstep.net import streams
from lockstep.vault import service
from lockstep.vault.__main__ import main
from lockstep.vault.store import run, scrub

real_sync, real_write, real_read = os.fdatasync, os.pwrite, os.pread
real_open = FileSystem.open


def fault(name):
    return Path(f"{sys.argv[2]}.{name}")


def wait_while(name):
    while fault(name).exists():
        fault("stalled").touch()
        time.sleep(0.01)


def sync(fd):
    path = Path(f"/proc/self/fd/{fd}").readlink()
    suffix = "record" if path.parent.name == "records" else path.suffix[1:]
    wait_while(f"stall-{suffix}")
    if fault(f"fail-{suffix}").exists():
        fault(f"fail-{suffix}").unlink()
        raise OSError(errno.EIO, "Input/output error")
    before = path.read_bytes() if fault("synced").exists() else None
    real_sync(fd)
    if before is not None:
        target = fault("synced") / f"{path.parent.name}-{path.name}"
        Path(f"{target}.new").write_bytes(before)
        Path(f"{target}.new").rename(target)


def write(fd, data, offset):
    if len(data) > 4096:
        wait_while("slow")
    return real_write(fd, data, offset)


def read(fd, nbytes, offset):
    if offset > 4 << 20:
        wait_while("sluggish")
    if offset < 4096 and fault(f"bad-{os.fstat(fd).st_ino}").exists():
        raise OSError(errno.EIO, "Input/output error")
    return real_read(fd, nbytes, offset)


def open_file(fs, path, *more):
    if fault(f"ruined-{path.name}").exists():
        raise OSError(errno.EUCLEAN, "Structure needs cleaning")
    return real_open(fs, path, *more)


if fault("scrubbing").exists():
    scrub.FIRST_AFTER_S = scrub.EVERY_S = run.STILL_S = 0.1
    service._IDLE_TICK_S = 0.1
if fault("scrubbing-once").exists():
    scrub.FIRST_AFTER_S, service._IDLE_TICK_S = 0.1, 0.1
if fault("no-libssl").exists():
    streams.lib = None
os.fdatasync, os.pwrite, os.pread = sync, write, read
FileSystem.open = open_file
main(sys.argv[1:])
