"""The data folders that earlier starts of a batch job have left on a host."""

import contextlib
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from msgspec import Struct

from lockstep.cluster import daemon
from lockstep.cluster.hosts.host import cluster_in, data_folder
from lockstep.errors import LockstepError
from lockstep.folders import remove_tree


class Left(Struct, frozen=True):
    """What one host has."""

    data: str = ""  # The folder that has the run.
    others: bool = False  # Whether it has folders of other runs.
    in_use: bool = False  # Whether an earlier start still runs there, with who knows what.


class LeftData(Struct, frozen=True):
    folders: Sequence[str] = ()  # The `data` setting of each earlier start.
    clusters: Sequence[str] = ()  # Their `Share.cluster`. Job ids recur, so a name proves nothing.
    run: str = ""
    delete: bool = False

    def visit(self, host: str) -> Left:
        """Runs on the host."""
        found, others, in_use = "", False, False
        for data, folder in self._own(host):
            if daemon.holder(folder) is not None:
                in_use = True
            elif self.delete:
                remove_tree(folder)
                with contextlib.suppress(OSError):
                    folder.parent.rmdir()
            elif self.run and (folder / "node" / "runs" / self.run).is_dir():
                found = data
                # etcd's members were other hosts. The leader rebuilds the ledger from the nodes.
                shutil.rmtree(folder / "etcd", ignore_errors=True)
                (folder / daemon.FAILURE).unlink(missing_ok=True)
            else:
                others = True
        return Left(found, others, in_use)

    def _own(self, host: str) -> Iterator[tuple[str, Path]]:
        for data in self.folders:
            try:
                folder = data_folder(data) / host
                has_run = bool(self.run) and (folder / "node" / "runs" / self.run).is_dir()
                if not has_run and cluster_in(folder) not in self.clusters:
                    continue
            except (LockstepError, PermissionError):
                continue  # The setting meant something only in that job.
            yield data, folder
