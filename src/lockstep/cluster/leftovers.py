"""The data folders that earlier starts of a batch job have left on a host."""

import contextlib
import shutil
from collections.abc import Sequence

from msgspec import Struct

from lockstep.cluster import daemon
from lockstep.cluster.host import data_folder
from lockstep.errors import LockstepError


class Leftovers(Struct, frozen=True):
    folders: Sequence[str] = ()  # The `data` setting of each earlier start.
    run: str = ""  # The run whose copies must stay. The next job has gone on without all others.

    def sweep(self, host: str) -> str:
        """Runs on the host. Returns the folder that has the run, and deletes the others."""
        found = ""
        for data in self.folders:
            try:
                folder = data_folder(data) / host
                if not (folder / "share.json").exists() or daemon.holder(folder) is not None:
                    continue
            except (LockstepError, PermissionError):
                continue  # The setting meant something only in that job.
            if self.run and (folder / "node" / "runs" / self.run).is_dir():
                found = data
                # etcd's members were other hosts. The leader rebuilds the ledger from the nodes.
                shutil.rmtree(folder / "etcd", ignore_errors=True)
            else:
                shutil.rmtree(folder)
                with contextlib.suppress(OSError):
                    folder.parent.rmdir()
        return found
