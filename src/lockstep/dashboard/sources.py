"""Where the figures come from: a running cluster, or an output folder with or without one."""

import math
import threading
from collections import OrderedDict
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Protocol

import msgspec
from msgspec import structs

from lockstep.client import access
from lockstep.client.leader import Leader, Unreachable
from lockstep.client.written import Files
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.dashboard import offline
from lockstep.errors import LockstepError
from lockstep.net.credentials import Credential
from lockstep.net.vault_client import Unavailable, VaultClient
from lockstep.output import folder, joining, meter
from lockstep.output.ownership import cluster_of
from lockstep.protocol import result
from lockstep.protocol.client import ClusterStatus, RunStatus, StepStats
from lockstep.protocol.result import Result

_PATIENCE_S = 2.0
_STORE_TIMEOUT_S = 3.0
_CACHE_BYTES, _CACHE_RESULTS = 32 << 20, 256
_BACKLOG_BYTES_MAX = 2 << 30  # A result comes with its images, and a long run has 100 GB of them.


class Results(Protocol):
    """One run's published steps. `Unavailable` means that it may work later."""

    @property
    def spent(self) -> bool:
        """Whether old steps are now too costly to read just for the plots."""

    def last_step(self, status: RunStatus) -> int: ...

    def origin(self, status: RunStatus, step: int) -> object:
        """It changes if this step, or an earlier one, is computed again with another result."""

    def line(self, status: RunStatus, step: int) -> bytes: ...

    def format(self, status: RunStatus, step: int) -> int: ...

    def file(self, status: RunStatus, step: int, path: str) -> bytes: ...

    def close(self) -> None: ...


class Source(Protocol):
    """Every call blocks. `Unreachable` means that it may work later."""

    credential: Credential | None

    def survey(self) -> ClusterStatus: ...

    def watch(self, run: str) -> Iterator[RunStatus]: ...

    def results(self) -> Results: ...


class ClusterSource:
    def __init__(self, found: access.Access) -> None:
        self.credential: Credential | None = found.credential
        self._leader = Leader(found, _PATIENCE_S)

    def survey(self) -> ClusterStatus:
        return self._leader.survey()

    def watch(self, run: str) -> Iterator[RunStatus]:
        return self._leader.watch(run)

    def results(self) -> Results:
        return _Stores(self._leader)


class _Stores:
    """One link for all viewers, who mostly want the same few steps."""

    def __init__(self, leader: Leader) -> None:
        self._leader, self._credential = leader, leader.access.credential
        self._lock = threading.Lock()
        self._vault: VaultClient | None = None
        self._cache: OrderedDict[tuple[int, int | None], tuple[Result, int]] = OrderedDict()
        self._fetched_bytes = 0

    @property
    def spent(self) -> bool:
        return self._fetched_bytes > _BACKLOG_BYTES_MAX

    def last_step(self, status: RunStatus) -> int:
        return status.record.published

    def origin(self, status: RunStatus, step: int) -> object:
        return status.record.era(step) if 0 <= step <= status.record.published else None

    def line(self, status: RunStatus, step: int) -> bytes:
        return self._result(status, step).line

    def format(self, status: RunStatus, step: int) -> int:
        return self._result(status, step).format

    def file(self, status: RunStatus, step: int, path: str) -> bytes:
        result = self._result(status, step)
        if result.joined and path in result.joined:
            result = msgspec.structs.replace(result, joined={path: result.joined[path]})
            with closing(Files(self._leader, status.record.id, lambda _: True)) as files:
                result = joining.in_memory(result, files.fill)
        if (data := result.files.get(path)) is None:
            raise Unavailable(f"step {step} has no such file")
        return data

    def close(self) -> None:
        if vault := self._vault:
            self._vault = None
            vault.close()

    def _result(self, status: RunStatus, step: int) -> Result:
        cache, key = self._cache, (step, status.record.era(step))
        with self._lock:
            if key not in cache:
                packed = self._fetch(status, step)
                self._fetched_bytes += len(packed)
                room = _CACHE_BYTES - len(packed)
                while cache and (
                    len(cache) >= _CACHE_RESULTS or sum(size for _, size in cache.values()) > room
                ):
                    cache.popitem(last=False)
                cache[key] = result.unpack(packed), len(packed)
            cache.move_to_end(key)
            return cache[key][0]

    def _fetch(self, status: RunStatus, step: int) -> bytes:
        trouble = "no node that keeps it is up"
        for store in ([self._vault.member] if self._vault else []) + status.stores:
            try:
                self._vault = self._vault or VaultClient(self._credential, store, _STORE_TIMEOUT_S)
                return self._vault.result(status.record.id, step)
            except (OSError, LockstepError) as error:
                trouble = str(error)
                self.close()
        raise Unavailable(f"cannot get step {step}: {trouble}")


class _Files:
    spent = False

    def __init__(self, path: Path) -> None:
        self._path = path

    def last_step(self, status: RunStatus) -> int:
        return min(status.record.published, folder.last_step(self._path))

    def origin(self, status: RunStatus, step: int) -> object:
        # Both, since a folder that is being deleted may have either.
        return [folder.line_of(self._path, step, name) for name in (folder.SEALS, folder.RESULTS)]

    def line(self, status: RunStatus, step: int) -> bytes:
        if (line := folder.line_of(self._path, step)) is None:
            raise Unavailable(f"the folder lacks step {step}")
        return self._if_of(status, line)

    def format(self, status: RunStatus, step: int) -> int:
        try:
            seal = folder.line_of(self._path, step, folder.SEALS) or b""
            return msgspec.json.decode(seal, type=folder.Seal).format
        except msgspec.DecodeError:
            raise Unavailable(f"the folder lacks the seal of step {step}") from None

    def file(self, status: RunStatus, step: int, path: str) -> bytes:
        if not (folder.FILE_NAME.fullmatch(path) and (self._path / path).is_file()):
            raise Unavailable(f"the folder lacks that file of step {step}")
        return self._if_of(status, (self._path / path).read_bytes())

    def _if_of(self, status: RunStatus, data: bytes) -> bytes:
        """The folder may have been filled anew since the last survey."""
        made = folder.read_provenance(self._path)
        if made is None or (made.run, made.name) != identity(status):
            raise Unavailable("the folder now belongs to another run")
        return data

    def close(self) -> None:
        pass


class FolderSource:
    """Results always come from the folder, so they outlast the cluster of a `lockstep run`."""

    credential: Credential | None = None

    def __init__(self, path: Path, cluster: Path | None = None) -> None:
        self._path = path
        self._cluster = cluster
        offline.read_status(path)

    def survey(self) -> ClusterStatus:
        """With only the folder's own run, since the folder has no other's results."""
        try:
            stored = offline.read_status(self._path)
        except (LockstepError, OSError) as error:  # It was emptied, perhaps for another run.
            raise Unreachable(str(error)) from None
        with suppress(LockstepError, OSError):
            found = self._leader().survey()
            if own := [run for run in found.runs if run.record.id == stored.record.id]:
                return structs.replace(found, runs=[self._from_first_line(own[0])])
        return ClusterStatus("", 0, [], [stored], [])

    def watch(self, run: str) -> Iterator[RunStatus]:
        timings = [*meter.read_timings(self._path)]
        try:
            for status in self._leader().watch(run):
                steps = _stats_of(timings, status.record.totals.admitted_at) + status.steps
                yield structs.replace(self._from_first_line(status), steps=steps)
                timings = []
        except (LockstepError, OSError):
            timings = [*meter.read_timings(self._path)]
            steps = _stats_of(timings, timings[-1].admitted_at) if timings else []
            yield structs.replace(offline.read_status(self._path), steps=steps)

    def results(self) -> Results:
        return _Files(self._path)

    def _from_first_line(self, status: RunStatus) -> RunStatus:
        """A folder may begin before the run, with a checkpoint's steps, or later than it."""
        made = folder.read_provenance(self._path)
        record = structs.replace(status.record, first_result=made.first_step if made else 0)
        return offline.with_summary(structs.replace(status, record=record), self._path)

    def _leader(self) -> Leader:
        """Each start of the run has new addresses."""
        if state := cluster_of(self._path):
            return Leader(access.find(state / ACCESS_FILE), _PATIENCE_S)
        return Leader(access.find(self._cluster or folder.read_access(self._path)), _PATIENCE_S)


def identity(status: RunStatus) -> tuple[str, str]:
    """With the name, since all inline runs have one id."""
    return status.record.id, status.record.spec.name


def untimed(stats: StepStats) -> StepStats:
    """Of a step before a resume, when the run's clock started again."""
    return structs.replace(stats, published_s=math.nan)


def _stats_of(timings: list[meter.Timing], admitted_at: float) -> list[StepStats]:
    found = ((each.stats, each.admitted_at == admitted_at) for each in timings if each.stats)
    return [stats if is_timed else untimed(stats) for stats, is_timed in found]
