"""A sweep: one run for each set of parameters, side by side, each with its own output folder."""

import contextlib
import functools
import os
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import dataclass, replace
from pathlib import Path

from lockstep.bundle.parameters import decoded
from lockstep.client import access, collect, continuing
from lockstep.client.collect import Collector
from lockstep.client.leader import Leader
from lockstep.client.packing import Captured, Packed, Source, factory_of, pack, with_arguments
from lockstep.client.rank_count import Offer
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.local import run as single
from lockstep.cluster.local.local import LocalCluster
from lockstep.errors import LockstepError
from lockstep.node.cpus import usable_cpus
from lockstep.output import folder, ownership
from lockstep.output import sweep as stored
from lockstep.output.file_errors import own_errors
from lockstep.output.output import Output
from lockstep.output.sweep import Parameters
from lockstep.protocol.record import RunSpec
from lockstep.words import few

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
    members = stored.by_name(stored.expand(parameters))
    if not (members := members or stored.read_members(path)):
        raise LockstepError("name the parameters to sweep, and their values")
    source_of = _captured(program, members.values())
    with (
        contextlib.closing(ownership.Hold(path, ownership.Owner.SWEEP)),
        _leader(path, cluster, len(members), virtual_cores) as leader,
    ):
        _mark_members(path, members)
        runner = _Runner(leader, source_of, len(members), accept_changed_inputs)
        runner.require_same_program(path, members)
        stored.add_members(path, members)
        with ThreadPoolExecutor(runner.under_way, "lockstep-sweep") as pool:
            futures = [pool.submit(runner.run, members[n], path / n) for n in members]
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

    def __init__(
        self,
        leader: Leader,
        source_of: Callable[[Parameters], Captured],
        members: int,
        accept: bool,
    ) -> None:
        nodes = leader.survey().nodes
        cores = [each.cores for each in nodes if each.state == "up" and each.cores] or [1]
        share = max(sum(cores) // members, 1)
        self.under_way = min(2 * sum(cores) // share, _UNDER_WAY_MAX)  # Half of them get ready.
        self.stop = threading.Event()
        self._leader, self._source_of, self._accept = leader, source_of, accept
        self._offer, self._nodes_max = Offer(share), -(-share // max(cores))
        self._loading = threading.Semaphore(len(usable_cpus()))
        self._digests: dict[str, str] = {}  # Of each file, as the first member had it.

    def require_same_program(self, out: Path, wanted: Iterable[str]) -> None:
        """Further values need a program that fits the member which ran last."""
        listed = stored.read_members(out)
        if listed.keys() >= {*wanted}:
            return
        begun = [name for name in listed if folder.last_step(out / name) >= 0]
        begun.sort(key=lambda name: -(out / name / folder.RESULTS).stat().st_mtime)
        usable = (n for n in begun if _can_be_loaded(self._source_of(listed[n]), out / n))
        if (name := next(usable, None)) is None:
            return
        try:
            packed = self._pack(self._source_of(listed[name]), listed[name], out / name)
            if earlier := continuing.in_folder(out / name):
                if packed.manifest.script and earlier.manifest and not earlier.manifest.script:
                    # In 0.8.0, a script's digest included the list of values in its main part.
                    earlier = replace(earlier, versions=())
                continuing.verdict_on(earlier, packed, self._accept)
        except LockstepError as error:
            raise LockstepError(f"the sweep in {out} has another program: {error}") from None

    def run(self, parameters: Parameters, out: Path) -> SweepMember:
        try:
            with own_errors():
                packed = self._pack(source := self._source_of(parameters), parameters, out)
                with Output(out) as output:
                    if ownership.is_renamed(out):
                        _require_own(output)
                    if not single.complete_summary(output, packed, self._accept):
                        self._follow(source, packed, parameters, output)
        except LockstepError as error:
            return SweepMember(decoded(parameters), out, str(error))
        return SweepMember(decoded(parameters), out)

    def _pack(self, source: Captured, parameters: Parameters, out: Path) -> Packed:
        earlier = continuing.manifest_of(out)
        offer = Offer(earlier.partitions, is_final=True) if earlier else self._offer
        with self._loading:
            if self.stop.is_set():
                raise LockstepError("the sweep was stopped before this member began")
            packed = pack(source, earlier, offer, parameters if isinstance(source, Path) else {})
        digests = packed.file_digests().items()
        if edited := [
            name for name, each in digests if self._digests.setdefault(name, each) != each
        ]:
            raise LockstepError(
                f"{few(edited)} changed while the sweep was under way, so this member did not "
                "run: take the change back, and repeat the command"
            )
        return packed

    def _spec_of(self, parameters: Parameters, packed: Packed) -> RunSpec:
        # A large one may need the memory of more nodes.
        is_small = packed.manifest.snapshot_bytes <= _SMALL_SNAPSHOT_BYTES
        return packed.spec(parameters, nodes_max=self._nodes_max if is_small else 0)

    def _follow(
        self, source: Captured, packed: Packed, parameters: Parameters, output: Output
    ) -> None:
        _require_own(output)
        ownership.mark_member(output.path)
        leader, spec_of = self._leader, functools.partial(self._spec_of, parameters)
        status = single.admit(leader, output, source, packed, spec_of, None, self._accept)
        collector = Collector(leader, status, output, follow=True)
        collector.collect(lambda progress: None, self.stop.is_set)
        single.wind_up(leader, collector, output.path)
        collector.summarise(with_timeline=False)
        collect.require_finished(collector.status.record)
        collector.require_all()


def _captured(program: Source, members: Iterable[Parameters]) -> Callable[[Parameters], Captured]:
    """Captures the program once, in the caller's thread. The result gives it to each member."""
    if callable(program):
        for each in members:
            with_arguments(program, each, sweep)  # Only to refuse those that it does not take.
        return factory_of(program).with_parameters
    if not isinstance(program, str | os.PathLike):
        raise LockstepError("a sweep takes a file or a factory, which can be given parameters")
    if not (path := Path(program).absolute()).is_file():
        raise LockstepError(f"{program} is not a file")
    return lambda parameters: path


def _can_be_loaded(source: Captured, member: Path) -> bool:
    """Users put away the input files of members that have finished."""
    manifest = continuing.manifest_of(member)
    home = source.parent if isinstance(source, Path) else Path()
    inputs = (home / os.path.expanduser(name) for name in (manifest.inputs if manifest else ()))  # noqa: PTH111
    return all(map(Path.exists, inputs)) and not ownership.is_renamed(member)


def _require_own(member: Output) -> None:
    if member.provenance and member.provenance.local:
        raise LockstepError(f"{member.path} belongs to `lockstep run`: move it out of the sweep")
    if original := ownership.original_of(member.path):
        moved = f", or delete its {ownership.MEMBER} if it is that folder, on another disk"
        raise LockstepError(
            f"{member.path} holds the run of {original}, and cannot go on with it: "
            "remove this folder to compute the member from its start"
            + ("" if ownership.is_renamed(member.path) or original.exists() else moved)
        )


def _mark_members(out: Path, wanted: Iterable[str]) -> None:
    """For the members of 0.8.0, among which a copy shows only by naming another's run."""
    unmarked: dict[str, Path] = {}
    for member in (out / name for name in dict.fromkeys([*stored.read_members(out), *wanted])):
        with contextlib.suppress(LockstepError):  # A damaged member fails by itself.
            if not ownership.is_marked(member) and (before := folder.read_provenance(member)):
                ownership.mark_member(member, unmarked.setdefault(before.run, member))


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
