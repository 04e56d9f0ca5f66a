"""On Lustre with `noflock`, or on NFS without its lock daemon, each writer names the cause."""

import errno
import fcntl
import os

import pytest

from lockstep import LockstepError
from lockstep.client import checkpoint
from lockstep.cluster import daemon
from lockstep.output.output import Output


@pytest.mark.parametrize("number", [errno.ENOSYS, errno.ENOLCK, errno.EOPNOTSUPP])
@pytest.mark.parametrize("writer", [Output, checkpoint.writing, daemon.claim])
def test_a_writer_names_the_folder_and_the_locks(writer, number, tmp_path, monkeypatch):
    def flock(*_):
        raise OSError(number, os.strerror(number))

    monkeypatch.setattr(fcntl, "flock", flock)
    with pytest.raises(LockstepError, match="out is on a file system without locks"):
        writer(tmp_path / "out").__enter__()
