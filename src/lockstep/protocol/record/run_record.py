"""How far a run has got, and the rules that every holder of its record applies."""

import bisect
from enum import StrEnum
from typing import NamedTuple, TypeVar

from msgspec import Struct, structs

from lockstep.protocol.checkpoints import Checkpoints
from lockstep.protocol.deletions import Serial
from lockstep.protocol.doubts import Doubt, OpenVote
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record.names import Key, Kind
from lockstep.protocol.record.plan import Plan
from lockstep.protocol.record.spec import LAG_STEPS_MAX, RunSpec
from lockstep.protocol.steering import keep_every
from lockstep.protocol.written import WrittenSteps

RECORD_FORMAT = 14
"""Earlier formats are the same with fewer fields, whose defaults are right for them."""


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


class Remnant(Struct, frozen=True):
    """A recovery went on without these nodes, which together had all that the run then needed."""

    nodes: tuple[str, ...]
    state: Fallback
    hashes: dict[int, bytes] = {}  # Of the results that its steps have had since.

    def has(self, key: Key) -> bool:
        if key.kind is Kind.CARRY:
            return key.step == self.state.published
        made = ((each.step, each.generation) for each in self.state.live)
        return key.kind is Kind.PIECE and (key.step, key.generation) in made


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
    remnants: tuple[Remnant, ...] = ()  # Until their nodes are back.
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
    on_request: int | None = None  # The `keep_on_request` of `attempt`. Not before format 13.
    # Ranges of published steps: those that a result may yet ask to keep, and those that one has.
    spare: tuple[int, int] = (0, 0)
    requested: tuple[tuple[int, int], ...] = ()
    writes: bool = False  # Some node has had a written copy, and has asked for homes.
    written: WrittenSteps = WrittenSteps()
    keepers: tuple[str, ...] = ()  # The nodes that keep the latest results, and the program.
    archives: tuple[str, ...] = ()  # Every node that ever did, or held partition 0 and so results.
    compared: int = 0  # All owners were found to compute alike, after all steps before this.
    doubts: tuple[Doubt, ...] = ()
    votes: tuple[OpenVote, ...] = ()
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
        return structs.replace(self, phase=Phase.DELETED, plan=plan, error="", eras=(), remnants=())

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

    def with_hash_noted(self, step: int, hash: bytes) -> "RunRecord":
        """For a result that is being published."""
        if not any(step <= each.state.live[-1].step for each in self.remnants):
            return self
        remnants = tuple(
            structs.replace(each, hashes=each.hashes | {step: hash})
            if step <= each.state.live[-1].step
            else each
            for each in self.remnants
        )
        return structs.replace(self, remnants=remnants)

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

    def is_needed_on(self, node: str, key: Key) -> bool:
        """A node that returns keeps its obsolete copies until the run is seen to do without."""
        is_remnant = (node in each.nodes and each.has(key) for each in self.remnants)
        return not self.is_obsolete(key) or any(is_remnant)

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
