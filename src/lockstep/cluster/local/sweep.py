"""A sweep: one run for each set of parameters, side by side, each with its own output folder."""

import contextlib
import fcntl
import os
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass
from pathlib import Path

from msgspec import structs

from lockstep import locks
from lockstep.client import access, collect, continuing
from lockstep.client.collect import Collector
from lockstep.client.leader import Leader
from lockstep.client.packing import Packed, Source, pack, with_arguments
from lockstep.client.rank_count import Offer
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.local import run as single
from lockstep.cluster.local.local import LocalCluster
from lockstep.errors import LockstepError
from lockstep.node.cpus import usable_cpus
from lockstep.output import folder
from lockstep.output import sweep as stored
from lockstep.output.file_errors import own_errors
from lockstep.output.output import Output
from lockstep.output.sweep import Parameters
from lockstep.protocol.client import ClusterStatus

Place = str | os.PathLike[str]

_UNDER_WAY_MAX = 128  # Each has threads and sockets in this process.
_SMALL_SNAPSHOT_BYTES = 64 << 20
_TABLE_SHARE = 0.05  # Of the time, at most, goes into keeping the table up to date.


@dataclass(frozen=True)
class SweepMember:
    parameters: Parameters
    out: Path
    error: str = ""
    """Why its folder is not complete, if so."""


@own_errors()
def sweep(
    program: Source,
    parameters: stored.Values = (),
    *,
    out: Place,
    cluster: Place | None = None,
    virtual_cores: bool = False,
    accept_changed_inputs: bool = False,
    ended: Callable[[SweepMember], None] = lambda member: None,
) -> list[SweepMember]:
    """Does what `lockstep sweep` does, and returns once each member has finished or failed.

    `parameters` is a dict of lists, for all their combinations, or a list with a dict for each
    member. Without any, all members that `out` has are resumed. `cluster` is an access file.
    """
    path = Path(out).absolute()
    members = {stored.name_of(each): each for each in stored.expand(parameters)}
    if not (members := members or stored.read_members(path)):
        raise LockstepError("name the parameters to sweep, and their values")
    sources = {name: _source_of(program, each) for name, each in members.items()}
    with _holding(path), _leader(path, cluster, len(members), virtual_cores) as leader:
        stored.add_members(path, members)
        runner = _Runner(leader, leader.survey(), len(members), accept_changed_inputs)
        with ThreadPoolExecutor(runner.under_way, "lockstep-sweep") as pool:
            futures = [pool.submit(runner.run, sources[n], members[n], path / n) for n in members]
            try:
                due = 0.0
                for future in as_completed(futures):
                    if (began := time.monotonic()) >= due:
                        stored.write_table(path)
                        due = began + (time.monotonic() - began) / _TABLE_SHARE
                    ended(future.result())
            finally:
                runner.stop.set()
                pool.shutdown(cancel_futures=True)
                stored.write_table(path)
    return [future.result() for future in futures]


class _Runner:
    """Takes members from their files to their folders. They get equal shares of the cores."""

    def __init__(self, leader: Leader, status: ClusterStatus, members: int, accept: bool) -> None:
        cores = [each.cores for each in status.nodes if each.state == "up" and each.cores] or [1]
        share = max(sum(cores) // members, 1)
        self.under_way = min(2 * sum(cores) // share, _UNDER_WAY_MAX)  # Half of them get ready.
        self.stop = threading.Event()
        self._leader, self._runs, self._accept = leader, status.runs, accept
        self._offer, self._nodes_max = Offer(share), -(-share // max(cores))
        self._loading = threading.Semaphore(len(usable_cpus()))

    def run(self, source: Source, parameters: Parameters, out: Path) -> SweepMember:
        try:
            with own_errors():
                packed = self._pack(source, parameters, out)
                with Output(out) as output:
                    if not single.complete_summary(output, packed, self._accept):
                        self._follow(packed, output)
        except LockstepError as error:
            return SweepMember(parameters, out, str(error))
        return SweepMember(parameters, out)

    def _pack(self, source: Source, parameters: Parameters, out: Path) -> Packed:
        earlier = continuing.manifest_of(out)
        offer = Offer(earlier.partitions, is_final=True) if earlier else self._offer
        with self._loading:
            if self.stop.is_set():
                raise LockstepError("the sweep was stopped before this member began")
            return pack(source, earlier, offer, {} if callable(source) else parameters)

    def _follow(self, packed: Packed, output: Output) -> None:
        leader, spec = self._leader, packed.spec(nodes_max=self._nodes_max)
        if spec.snapshot_bytes > _SMALL_SNAPSHOT_BYTES:
            spec = structs.replace(spec, nodes_max=0)  # It may need the memory of more nodes.
        status = single.admit(leader, self._runs, output, packed, spec, None, self._accept)
        collector = Collector(leader, status, output, follow=True)
        collector.collect(lambda progress: None, self.stop.is_set)
        single.wind_up(leader, collector, output.path)
        collector.summarise(with_timeline=False)
        collect.require_finished(collector.status.record)
        collector.require_all()


def _source_of(program: Source, parameters: Parameters) -> Source:
    if callable(program):
        return with_arguments(program, parameters, sweep)  # type: ignore[no-any-return]
    if not isinstance(program, str | os.PathLike):
        raise LockstepError("a sweep takes a file or a factory, which can be given parameters")
    if not Path(program).is_file():
        raise LockstepError(f"{program} is not a file")
    return program


@contextlib.contextmanager
def _holding(out: Path) -> Iterator[None]:
    if folder.read_provenance(out):
        raise LockstepError(f"{out} holds one run's results: choose another folder for a sweep")
    (out / folder.HIDDEN).mkdir(parents=True, exist_ok=True)
    with locks.open_lock(out / folder.HIDDEN / "sweep.lock") as lock:
        try:
            locks.flock(lock.fileno(), fcntl.LOCK_EX | fcntl.LOCK_NB, out)
        except BlockingIOError:
            raise LockstepError(f"another sweep is under way in {out}") from None
        yield


@contextlib.contextmanager
def _leader(out: Path, cluster: Place | None, members: int, virtual: bool) -> Iterator[Leader]:
    """A local cluster gets a node for each member that can run at once."""
    if cluster is not None:
        yield Leader(access.find(cluster))
        return
    usable = len(usable_cpus())
    nodes = max(usable // max(usable // members, 1), 2)
    cores, state = max(usable // nodes, 1), out / folder.CLUSTER
    with LocalCluster(state, nodes, cores, virtual or usable < 2) as local:
        access.write(state / ACCESS_FILE, local.controllers, local.credential.path.read_bytes())
        # The members' folders note this file, by which `lockstep steer` finds the cluster.
        leader = Leader(access.find(state / ACCESS_FILE), single.START_S, local.check)
        single.await_nodes(leader, nodes, lambda: False)
        yield leader
