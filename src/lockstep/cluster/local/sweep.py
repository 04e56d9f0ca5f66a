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
from lockstep.client import access, collect, continuing, stores
from lockstep.client.collect import Collector
from lockstep.client.continuing import Verdict
from lockstep.client.leader import Leader, find_run
from lockstep.client.packing import Captured, Packed, Source, factory_of, pack, with_arguments
from lockstep.client.rank_count import Offer
from lockstep.cluster.admin import ACCESS_FILE
from lockstep.cluster.local import run as single
from lockstep.cluster.local import sweep_members
from lockstep.cluster.local.local import LocalCluster
from lockstep.errors import LockstepError, ProgramError
from lockstep.linux.cpus import usable_cpus
from lockstep.net.vault_client import Unavailable
from lockstep.output import folder, ownership
from lockstep.output import sweep as stored
from lockstep.output.file_errors import own_errors
from lockstep.output.output import Output
from lockstep.output.sweep import Parameters
from lockstep.protocol.record import Phase, RunSpec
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
        members = sweep_members.as_begun(path, members)
        sweep_members.mark(path, members, None if cluster is None else leader)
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
                runner.note_unloadable()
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
        self._refusals: dict[str, str] = {}  # By member.
        self._unloadable: list[Path] = []
        self._is_own_program = False  # Whether it is shown to be that of the sweep's results.

    def require_same_program(self, out: Path, wanted: dict[str, Parameters]) -> None:
        """Members that have not begun need the program of the one that finished last, or ran last.

        If all of them are listed already, only they fail, so that the others can be mended.
        """
        listed = stored.read_members(out)
        new = [name for name in wanted if not (name in listed and (out / name).exists())]
        new = [name for name in new if not ownership.is_renamed(out / name)]
        begun = [name for name in listed if new and _has_own_steps(out / name)]
        if not begun:
            return
        finished = [n for n in begun if folder.read_summary(out / n).get("phase") == Phase.FINISHED]
        begun = sorted(finished or begun, key=lambda n: -(out / n / folder.RESULTS).stat().st_mtime)
        name = next((n for n in begun if _can_be_loaded(self._source_of(listed[n]), out / n)), None)
        further = [each for each in new if each not in listed]
        try:
            if name:
                self._compare_programs(out / name, (listed | wanted)[name], goes_on=name in wanted)
            else:
                values = wanted[first := (further or new)[0]]
                packed = self._pack(self._source_of(values), values, out / first)
                self._compare_code(out / begun[0], packed)
                self._compare_calls(out / begun[0], self._source_of(listed[begun[0]]))
        except LockstepError as error:
            if name or not isinstance(error, ProgramError):  # Or the new member does not load.
                error = LockstepError(f"the sweep in {out} has another program: {error}")
            if further:
                raise error from None
            self._refusals = dict.fromkeys(new, str(error))
        else:
            self._is_own_program = True

    def note_unloadable(self) -> None:
        """A member that has failed under the sweep's own program has begun, and may be mended."""
        for out in self._unloadable if self._is_own_program else ():
            with contextlib.suppress(OSError):
                out.mkdir(exist_ok=True)

    def _compare_programs(self, member: Path, parameters: Parameters, goes_on: bool) -> None:
        packed = self._pack(self._source_of(parameters), parameters, member)
        if not (earlier := continuing.in_folder(member)):
            return
        if packed.manifest.script and earlier.manifest and not earlier.manifest.script:
            # In 0.8.0, a script's digest included the list of values in its main part.
            earlier = replace(earlier, versions=())
        is_complete = continuing.verdict_on(earlier, packed, self._accept) is Verdict.COMPLETE
        is_same = all(continuing.is_same(member, each, packed) for each in earlier.versions[-1:])
        if not (is_complete or is_same or goes_on):
            raise LockstepError(f"to change that of {member.name} as well, also name its values")

    def _compare_code(self, member: Path, packed: Packed) -> None:
        """For one whose program cannot be loaded. The nodes still have its files."""
        before, theirs = folder.read_provenance(member), dict[str, str]()
        if before and find_run(self._leader, before.run):
            with contextlib.suppress(Unavailable):
                theirs = stores.download_bundle(self._leader, before.run).code_digests()
        ours, manifest = packed.code_digests(), continuing.manifest_of(member)
        if not self._accept:
            if not (theirs and ours and manifest):
                raise _cannot_compare(member)
            for digests, inputs in (ours, packed.manifest.inputs), (theirs, manifest.inputs):
                digests |= {name: each.xxh3_128 for name, each in inputs.items()}
        if edited := [name for name in ours if theirs.get(name, ours[name]) != ours[name]]:
            raise LockstepError(f"{few(edited)} changed after {member.name} was computed")

    def _compare_calls(self, member: Path, source: Captured) -> None:
        """A factory is more than its files: it has bound arguments, and its script's settings."""
        manifest = continuing.manifest_of(member)
        if isinstance(source, Path | Packed) or not manifest:
            return
        if (ours := pack(source.uncalled()).manifest).meaning == manifest.meaning:
            return
        if ours.lockstep == manifest.lockstep:
            raise LockstepError(f"the factory of {member.name} had other arguments or settings")
        if not self._accept:  # Releases digest a call differently.
            raise _cannot_compare(member)

    def run(self, parameters: Parameters, out: Path) -> SweepMember:
        if refusal := self._refusals.get(out.name):
            return SweepMember(decoded(parameters), out, refusal)
        try:
            with own_errors():
                packed = self._pack(source := self._source_of(parameters), parameters, out)
                with Output(out) as output:
                    if ownership.is_renamed(out):
                        sweep_members.require_own(output)
                    if not single.complete_summary(output, packed, self._accept):
                        self._follow(source, packed, parameters, output)
        except LockstepError as error:
            if isinstance(error, ProgramError):
                self._unloadable.append(out)
            return SweepMember(decoded(parameters), out, str(error))
        self._is_own_program = True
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
        sweep_members.require_own(output)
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


def _cannot_compare(member: Path) -> LockstepError:
    return LockstepError(
        f"to show that it has not, put back the inputs of {member.name}, "
        f"or go on with {continuing.HOW_TO_ACCEPT}"
    )


def _can_be_loaded(source: Captured, member: Path) -> bool:
    """Users put away the input files of members that have finished."""
    manifest = continuing.manifest_of(member)
    home = source.parent if isinstance(source, Path) else Path()
    inputs = (home / os.path.expanduser(name) for name in (manifest.inputs if manifest else ()))  # noqa: PTH111
    return all(map(Path.exists, inputs))


def _has_own_steps(member: Path) -> bool:
    return folder.last_step(member) >= 0 and not ownership.is_renamed(member)


@contextlib.contextmanager
def _leader(out: Path, cluster: Place | None, members: int, virtual: bool) -> Iterator[Leader]:
    """A local cluster gets a node for each member that can run at once."""
    if cluster is not None:
        yield Leader(access.find(cluster))
        return
    usable = len(usable_cpus())
    nodes = max(usable // max(usable // members, 1), 2)
    cores, state = max(usable // nodes, 1), out / folder.CLUSTER
    with LocalCluster(state, nodes, cores, virtual or usable < 2, is_one_off=True) as local:
        access.write(state / ACCESS_FILE, local.controllers, local.credential.path.read_bytes())
        # The members' folders note this file, by which `lockstep steer` finds the cluster.
        leader = Leader(access.find(state / ACCESS_FILE), single.START_S, local.check)
        single.await_nodes(leader, nodes, lambda: False)
        yield leader
