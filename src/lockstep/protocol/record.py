"""A run's one ledger record, and the rules that every holder of it applies."""

import bisect
import functools
import zlib
from enum import IntEnum, StrEnum
from typing import NamedTuple, TypeVar

from msgspec import Struct, structs

from lockstep.protocol.checkpoints import Checkpoints
from lockstep.protocol.deletions import Serial
from lockstep.protocol.doubts import Doubt
from lockstep.protocol.identity import asks_for_more_steps, has_fixed_ranks
from lockstep.protocol.layout import Layout, Topology, unpack_indices
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.policy import Policy
from lockstep.protocol.steering import Steering, ever_keeps, keep_every
from lockstep.protocol.written import WrittenSteps

RECORD_FORMAT = 12
"""Earlier formats are the same with fewer fields, whose defaults are right for them."""

PARTITIONS_MAX = 65_536

LAG_STEPS_MAX = 3
"""How many saved steps the analysis may be behind."""

SNAPSHOTS_IN_MEMORY = LAG_STEPS_MAX + 3


def steps_if_ended_by(step: int) -> int:
    """The last is the first step that must wait for that result, so its nodes know it for that."""
    return step + LAG_STEPS_MAX + 2


class Term(Struct, frozen=True):
    """One leader's time in office."""

    ledger: str = ""  # The ledger's random id. Another one means that the ledger was lost.
    epoch: int = 0
    holder: str = ""  # Random, so that a restored ledger cannot repeat a term.
    rebuilt_in: int = 0  # The last epoch that began because a node knew of a forgotten one.


class Member(Struct, frozen=True, array_like=True, gc=False):
    """One life of a node process."""

    name: str
    machine: str
    incarnation: int
    host: str
    port: int  # The agent's, for other agents.
    vault_port: int


class Kind(IntEnum):
    PIECE = 0  # One partition's part of a snapshot.
    CARRY = 1  # The state that one partition's analysis hands to the next step.
    RESULT = 2  # Always of partition 0, with one blob named "result".
    KEPT = 3  # A piece that stays until the run is deleted. The analysis of its step stores it.
    WRITTEN = 4  # One partition's share of the files of a step's result. It stays as long.

    @property
    def has_homes(self) -> bool:
        return self not in (Kind.PIECE, Kind.CARRY)


class Key(Struct, frozen=True, array_like=True, order=True, gc=False):
    """Names something that is kept on disk. `generation` is the one that made it."""

    run: str
    step: int
    kind: Kind
    partition: int
    generation: int


class Copy(Struct, frozen=True, array_like=True, gc=False):
    """A checksummed, fsynced copy on one node."""

    key: Key
    digest: bytes  # `graph.digest_of` its blobs.
    nbytes: int  # The room that its blobs need in an arena, each aligned.


class RunSpec(Struct, frozen=True, kw_only=True):
    name: str
    bundle: bytes  # xxh3-128 of the zip file with the program and its inputs.
    partitions: int
    steps: int
    policy: Policy = Policy()
    identity: dict[str, str] = {}
    snapshot_bytes: int = 0
    keep_every: int = 0
    keep_last: bool = False
    remedies: dict[str, str] = {}  # Those that differ from `remedies.DEFAULTS`.
    sleeping: bool = False
    trace: bool = False
    nodes_min: int = 1  # The run waits for this many before it starts or resumes.
    nodes_max: int = 0  # 0 means as many as it can use.
    ranks_max: int = 0  # Of an elastic gang.
    independent: bool = False  # Of a gang: no rank waits for another within a step.
    keep_on_request: int = 0
    steering: Steering = ()
    cut_from: int = 0  # The steps that it had before its analysis asked for the end.
    parameters: str | None = None  # What a sweep gave its file, as JSON. None if that is unknown.
    threads: int = 1  # The most cores of a gang's only rank.

    @property
    def keeps_any(self) -> bool:
        return bool(self.keep_every or self.keep_on_request or ever_keeps(self.steering))

    def ended_by(self, step: int) -> "RunSpec":
        """For when that step's result asks for the end."""
        steps = min(self.steps, steps_if_ended_by(step))
        return structs.replace(self, steps=steps, cut_from=self.cut_from or self.steps)

    def after(self, old: "RunSpec") -> "RunSpec":
        """A run that goes on keeps its steering, and its early end unless it gets more steps."""
        spec = structs.replace(self, steering=old.steering)
        if self.steps > old.cut_from or asks_for_more_steps(old.identity, self.identity):
            return spec
        return structs.replace(spec, steps=min(self.steps, old.steps), cut_from=old.cut_from)

    @property
    def ranks(self) -> int:
        """The most that its gang may have, or 0."""
        return self.partitions if has_fixed_ranks(self.identity) else self.ranks_max

    @property
    def is_gang(self) -> bool:
        return self.ranks > 0


class Phase(StrEnum):
    UPLOADING = "uploading"
    QUEUED = "queued"
    RECOVERING = "recovering"  # Also how every run starts and resumes.
    RUNNING = "running"
    PAUSED = "paused"
    FINISHED = "finished"
    FAILED = "failed"
    CANCELLED = "cancelled"
    DELETED = "deleted"

    @property
    def active(self) -> bool:
        return self in (Phase.RECOVERING, Phase.RUNNING)

    @property
    def stopped(self) -> bool:
        return not self.active and self not in (Phase.UPLOADING, Phase.QUEUED)


class Restore(Struct, frozen=True, dict=True):
    """Where a recovery found one step's pieces, or its carried state."""

    kind: Kind
    step: int
    nodes: tuple[str, ...]
    sources: bytes  # For each partition, an index into `nodes`.
    silent: tuple[str, ...] = ()  # The other nodes, heard or not, that may have or have had copies.
    deflated: bool = False  # `sources` is, from format 4 on. Every node is sent several.

    @functools.cached_property
    def table(self) -> bytes:
        return zlib.decompress(self.sources) if self.deflated else self.sources

    def source(self, partition: int) -> str:
        return self.nodes[unpack_indices(self.table)[partition]]


class Homes(Struct, frozen=True, dict=True):
    """The nodes that hold results, their files and kept snapshots for good: `protocol.homes`."""

    serial: int = 0  # It changes with the pairs, and with the keepers.
    pairs: tuple[tuple[str, str], ...] = ()
    stripe: int = 1  # So many consecutive results have the same pair.
    former: tuple[str, ...] = ()  # They were homes once, and may still have copies.
    filling: int | None = None  # After a change: until the homes have all up to this step.

    @functools.cached_property
    def nodes(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys(name for pair in self.pairs for name in pair))


class Extent(Struct, frozen=True, array_like=True):
    """The last snapshot and the last result of an attempt that the run knows of, or -1."""

    generation: int
    saved: int
    published: int


class Plan(Struct, frozen=True, dict=True):
    """The large part of a record. It travels only when its serial changes."""

    serial: int = 0
    members: tuple[Member, ...] = ()  # Every node that the record names, as last seen.
    crew: tuple[str, ...] = ()  # The nodes whose cores work for the run.
    layouts: tuple[Layout, ...] = ()  # Oldest first.
    restores: tuple[Restore, ...] = ()
    away: tuple[str, ...] = ()  # Faults took them from the crew, and their seats are kept.
    homes: Homes = Homes()
    past: tuple[Extent, ...] = ()  # The attempts that have ended. See `protocol.lineage`.
    topology: Topology = Topology()
    heirs: tuple[str, ...] = ()  # They took copies off draining nodes, outside of any layout.
    arbiter: str = ""  # Until there is a layout: it votes beside the keepers.
    # They have left the crew, and finish the tasks that were shipped to them. With the revision
    # that told them so, and the last step to which such a task can belong.
    finishing: dict[str, tuple[int, int]] = {}
    vacated: tuple[str, ...] = ()  # Drained holders whose copies have all reached other nodes.
    owed: tuple[str, ...] = ()  # They have been away from a gang, and have yet to get ranks again.
    excused: tuple[str, ...] = ()  # Drained from the crew before any layout. They keep their seats.

    @functools.cached_property
    def member(self) -> dict[str, Member]:
        return {member.name: member for member in self.members}

    @functools.cached_property
    def owners(self) -> frozenset[str]:
        return frozenset(name for layout in self.layouts for name in layout.nodes)

    @functools.cached_property
    def workers(self) -> frozenset[str]:
        """The nodes that run the program."""
        return self.owners.union(self.crew, self.finishing)

    @functools.cached_property
    def holders(self) -> frozenset[str]:
        """The nodes that the run cannot lose without a recovery."""
        sources = (restore.nodes for restore in self.restores)
        placed = (layout.voters - {layout.reserve} for layout in self.layouts)
        return self.owners.union(*placed, *sources, self.heirs)

    @functools.cached_property
    def voters(self) -> frozenset[str]:
        """The nodes that a recovery asks whether the run has gone on since."""
        return self.holders.union(*(layout.voters for layout in self.layouts))

    def layout(self, step: int) -> Layout:
        for layout in reversed(self.layouts):
            if layout.first_step <= step:
                return layout
        return self.layouts[0]

    def placement(self, step: int) -> Layout:
        """The layout whose owners compute a step. `layout` gives its holders."""
        for layout in reversed(self.layouts):
            if layout.first_step - layout.early_steps <= step:
                return layout
        return self.layouts[0]

    def restore(self, kind: Kind, step: int) -> Restore | None:
        return next((r for r in self.restores if r.kind == kind and r.step == step), None)


class SavedStep(Struct, frozen=True, array_like=True):
    step: int
    generation: int
    digest: bytes  # The sum of its pieces' digests.


class ProgramUse(Struct, frozen=True, array_like=True):
    """From which steps on one version of the program has made a run's results and snapshots."""

    bundle: bytes
    analysed_from: int
    simulated_from: int


class ReleaseUse(Struct, frozen=True, array_like=True):
    """The same for one release of Lockstep."""

    release: str
    analysed_from: int
    simulated_from: int


_Use = TypeVar("_Use", ProgramUse, ReleaseUse)


def _before(use: _Use, uses: tuple[_Use, ...]) -> tuple[_Use, ...]:
    """Those that keep a step of their own once `use` begins."""
    return tuple(
        each
        for each in uses
        if each.analysed_from < use.analysed_from or each.simulated_from < use.simulated_from
    )


class Fallback(Struct, frozen=True):
    """Where a run stood when it was left with one machine: all of this may be on two."""

    published: int
    saved: int
    live: tuple[SavedStep, ...]
    chain: bytes


class Unheard(Struct, frozen=True, array_like=True):
    """A leader has inherited the attempt, perhaps from a backup.

    A forgotten ledger may have published the results up to `last`, which these nodes would know.
    """

    last: int = -1
    nodes: tuple[str, ...] = ()


class Totals(Struct, frozen=True):
    """Figures since the run last started or resumed."""

    admitted_at: float = 0.0  # Unix time, for people only.
    first_step: int = 0
    wall_s: float = 0.0
    core_s: float = 0.0  # Cores held, times the time for which they were held.
    useful_core_s: float = 0.0
    repeated_core_s: float = 0.0
    paused_s: float = 0.0  # How long the simulation waited at the lag limit, as a mean over nodes.
    lag_max: int = 0
    cores_moved: int = 0
    partitions_moved: int = 0
    tasks_shipped: int = 0
    bytes_moved: int = 0
    recoveries: int = 0
    processors: tuple[str, ...] = ()  # Every type that has loaded the program, also before then.
    spent: tuple[float, ...] = ()  # Core-seconds, by `uses.Use`.
    services_cpu_s: tuple[float, ...] = ()  # By `uses.SERVICES`.


class Mark(NamedTuple):
    deleted: bool
    published: int  # This and `saved` count as at least the record's `supersedes`.
    saved: int
    attempt: int
    progress: int  # Within that attempt.
    resumed: int  # No generation that a restored ledger begins outranks a later program.
    generation: int
    revision: int = 0  # So that the hello of 0.7.0, with one number less, is read and refused.


class RunRecord(Struct, frozen=True, kw_only=True):
    format: int = RECORD_FORMAT
    id: str
    user: str
    submitted_at: float
    admitted_as: Serial | None = None  # Before format 3, runs had no serial.
    spec: RunSpec
    phase: Phase
    error: str = ""
    revision: int = 0
    obeyed: RunOrders = RunOrders()  # The register may have later ones, if this is a backup.
    tickets: tuple[tuple[bytes, int], ...] = ()  # Of its last orders, each with its version.
    orders: int = 0  # How many it had from users before format 7.
    generation: int = 0  # Every recovery raises it.
    attempt: int = 0  # The last generation that got to run.
    confirmed_in: int = 0  # The last epoch whose leader knew this to be the latest record, or -1.
    saved: int = -1
    published: int = -1
    released: int = -1  # Snapshots up to this step may be deleted.
    placed: int | None = None  # If set, who computes a later step is still open, so none begins.
    stop_after: int | None = None  # A pause takes effect when this step is published.
    # The last saved step and those that are not published. After them come the adopted steps:
    # a recovery found one copy of them, and they count as saved once they have two.
    live: tuple[SavedStep, ...] = ()
    saving: bool = True  # New steps may get second copies. Not before the old ones have theirs.
    quiescent: bool = False  # The attempt has stopped with no step under way.
    supersedes: int = -1  # No earlier attempt got beyond this step, whatever a ledger forgot.
    restarts: dict[str, int] = {}  # By node: its process saw no generation before this one.
    chain: bytes = b""  # The hash of the last published result.
    eras: tuple[tuple[int, int], ...] = ()  # From which step on each generation published.
    first_result: int = 0  # Above 0 for a run that came from a checkpoint.
    thin: int = -1  # The last step whose result had one copy, until it has two.
    fallback: Fallback | None = None  # Kept until a second machine has what came after it.
    holds: dict[str, SavedStep] = {}  # By `Hold.by`: clients are copying these to checkpoints.
    checkpoints: Checkpoints = Checkpoints()
    programs: tuple[ProgramUse, ...] = ()  # It lacks what ran before format 5.
    releases: tuple[ReleaseUse, ...] = ()  # It lacks what ran before format 11.
    pledged: dict[int, bytes] = {}  # By step: the hashes of the results that came after it.
    unheard: Unheard = Unheard()
    replaced: tuple[tuple[int, bytes], ...] = ()  # The step and hash of each result given up.
    # An attempt, and a step that was steered after it had stopped. Its results end before that.
    outdated: tuple[int, int] | None = None
    rivals: tuple[int, ...] = ()  # The attempts of another history, if one has turned up.
    keeping: tuple[tuple[int, int], ...] = ()  # From which step on each `keep_every` has held.
    # Ranges of published steps: those that a result may yet ask to keep, and those that one has.
    spare: tuple[int, int] = (0, 0)
    requested: tuple[tuple[int, int], ...] = ()
    writes: bool = False  # Some node has had a written copy, and has asked for homes.
    written: WrittenSteps = WrittenSteps()
    keepers: tuple[str, ...] = ()  # The nodes that keep the latest results, and the program.
    archives: tuple[str, ...] = ()  # Every node that ever did, or held partition 0 and so results.
    compared: int = 0  # All owners were found to compute alike, after all steps before this.
    doubts: tuple[Doubt, ...] = ()
    unrepeatable: tuple[str, ...] = ()  # Long tasks whose outputs differ from run to run.
    engine: str = ""  # `releases.engine_of` its nodes, since it last started or resumed.
    peak_bytes: int = 0  # The most memory that it has used on one node, or 0 before that is known.
    needs_bytes: int = 0  # It was refused so much, and now gets nodes that have it, to itself.
    totals: Totals = Totals()
    open_core_s: float = 0.0  # Work of this generation that a recovery would throw away.
    plan: Plan = Plan()

    @property
    def mark(self) -> Mark:
        """Orders records, also across the loss of a ledger: by what must never be taken back."""
        return Mark(
            self.phase is Phase.DELETED,
            max(self.published, self.supersedes),
            max(self.saved, self.supersedes),
            self.attempt,
            self.published + self.saved + self.saving + self.orders,
            max(self.obeyed.resumed, self.obeyed.steered),
            self.generation,
            self.revision,
        )

    @property
    def serial(self) -> Serial:
        return self.admitted_as or (self.id, 0)

    @property
    def last_step(self) -> int:
        return self.spec.steps - 1 if self.stop_after is None else self.stop_after

    @property
    def reach(self) -> int:
        """The last step that is not to be simulated again: saved, or adopted by a recovery."""
        return self.live[-1].step if self.live else self.saved

    @property
    def settled(self) -> bool:
        """For a stopped run: whether no step beyond `reach` can be on two machines."""
        drained = self.published >= self.last_step and not self.error
        return drained or self.quiescent or not (self.attempt and self.saving)

    @property
    def at_rest(self) -> bool:
        """Whether the run was stopped cleanly, and has not gone on since."""
        return self.quiescent or (self.settled and not self.phase.active)

    @property
    def bound_engine(self) -> str:
        """The only one that may compute for it, if any."""
        return self.engine if self.phase.active else ""

    @property
    def degraded(self) -> bool:
        """Only one machine is left, so nothing new can be saved."""
        return bool(self.plan.layouts) and "" in self.plan.layouts[-1].partners

    @property
    def sends_to_homes(self) -> bool:
        return self.writes or self.spec.keeps_any

    @property
    def writes_to(self) -> tuple[str, ...]:
        """The nodes to which a running run sends results, kept pieces and written copies."""
        homes = self.plan.homes.nodes if self.sends_to_homes and not self.degraded else ()
        return (*self.keepers, *homes)

    @property
    def steps_in_doubt(self) -> list[Doubt]:
        """Without those whose nodes were found out before any step of theirs was saved."""
        return [d for d in self.doubts if d.first <= (self.reach if d.last is None else d.last)]

    def tombstone(self) -> "RunRecord":
        """The record of the run once it is deleted."""
        plan = Plan(self.revision + 1)
        return structs.replace(self, phase=Phase.DELETED, plan=plan, error="", eras=())

    def with_program_noted(self, release: str) -> "RunRecord":
        """For an attempt that begins to run, and so knows which steps are left to it."""
        steps = self.published + 1, self.reach + 1
        programs = _before(program := ProgramUse(self.spec.bundle, *steps), self.programs)
        if not programs or programs[-1].bundle != program.bundle:
            programs += (program,)
        releases = _before(use := ReleaseUse(release, *steps), self.releases)
        if not releases or releases[-1].release != release:
            releases += (use,)
        return structs.replace(self, programs=programs, releases=releases)

    def keeps(self, step: int) -> bool:
        """Whether a step's snapshot stays until the run is deleted."""
        every = next((each for first, each in reversed(self.keeping) if first <= step), 0)
        every = keep_every(self.spec.steering, step, every)
        return (every > 0 and step % every == 0) or self.was_requested(step)

    def was_requested(self, step: int) -> bool:
        at = bisect.bisect(self.requested, (step + 1, 0))
        return at > 0 and step < self.requested[at - 1][1]

    def may_keep(self, step: int) -> bool:
        """Whether a step's snapshot must lie at its homes, if only until nothing can ask for it."""
        is_open = step > self.published and self.spec.keep_on_request > 0
        return is_open or step in range(*self.spare) or self.keeps(step)

    @property
    def last_credited(self) -> int:
        """The last step that the lag limit lets begin. Holders are final up to it."""
        return self.published + LAG_STEPS_MAX + 1

    @property
    def first_steerable(self) -> int:
        """No node analyses this step, or a later one, before it has a later record than this."""
        begun = self.last_credited if self.phase.active else self.published
        return max([begun, self.unheard.last, *self.pledged]) + 1

    @property
    def may_have_shown_more(self) -> bool:
        """Whether readers may have seen results that it does not know of."""
        return self.unheard.last > self.published

    @property
    def informed(self) -> frozenset[str]:
        """The nodes that may know of such results."""
        return frozenset((*self.archives, *self.unheard.nodes))

    def is_outdated(self, generation: int, step: int) -> bool:
        """Whether such a result has other settings than the spec names for its step."""
        return self.outdated is not None and (generation, 0) <= self.outdated <= (generation, step)

    @property
    def last_placed(self) -> int:
        """Owners are final up to this step."""
        return self.last_credited if self.placed is None else min(self.placed, self.last_credited)

    def may_start(self, step: int) -> bool:
        return step <= min(self.last_placed, self.last_step)

    def may_copy(self, step: int) -> bool:
        """Whether a piece may go to a second machine, which is what saves its step."""
        return self.saving and step <= self.published + LAG_STEPS_MAX

    def era(self, step: int) -> int | None:
        """The generation whose result and carried state count for a published step."""
        return next((each for first, each in reversed(self.eras) if first <= step), None)

    def key(self, kind: Kind, step: int, partition: int) -> Key:
        """What counts for a step: the committed version, or else this generation's."""
        made: int | None = None
        if kind is Kind.PIECE:
            made = next((each.generation for each in self.live if each.step == step), None)
        elif step <= self.published:
            made = self.era(step)
        return Key(self.id, step, kind, partition, self.generation if made is None else made)

    def is_held(self, key: Key) -> bool:
        """Whether to leave an obsolete copy on its disk for now. No promise depends on it."""
        held = (*self.holds.values(), self.checkpoints.wanted)
        return any(each is not None and key.step == each.step for each in held)

    def is_obsolete(self, key: Key) -> bool:
        """Whether a copy may be deleted. Nothing else allows it."""
        if self.phase is Phase.DELETED:
            return True
        if key.kind is Kind.PIECE and key.step <= self.released:
            return True
        if key.kind is Kind.KEPT and key.step < self.spare[0] and not self.may_keep(key.step):
            return True
        if key.kind is Kind.CARRY and key.step < self.published:
            return not (self.fallback and key.step == self.fallback.published)
        if key.kind is Kind.PIECE and key.step < min(self.saved, self.published + 1):
            return False  # Kept while its result has only one copy.
        counts = self.key(key.kind, key.step, key.partition)
        return key.generation < self.attempt and key != counts
