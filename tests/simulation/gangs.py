"""The ring of `program` as a gang, with launchers that mirror `lockstep.worker.gang`."""

import pickle
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from lockstep.node.core import events
from lockstep.protocol import work
from lockstep.protocol.gang import RANKS, STATE, Probed, RankReport, dealt, joined, rings
from lockstep.protocol.graph import FORM_LITERAL, Side, digest_of
from lockstep.protocol.layout import unpack_indices
from tests.simulation.program import Program, _mix, value_of
from tests.simulation.workers import Pool, Worker

DAWDLING_S = 20
_POLL_S = 0.02
_WAITS_MIN = 0.01
_LOSSES = {
    "dies": ("rank {} was killed", work.KILLS_MAX),
    "breaks": ("rank {} lost a connection", work.BREAKS_MAX),
}


@dataclass(frozen=True)
class GangProgram(Program):
    state_bytes: int = 100_000_000  # As the cores see it.
    launch_s: float = 0.2
    ranks_max: int = 0
    waits: float = 0.0  # The share of each turn for which the ranks wait for each other.
    wait_s: float = 0.002  # The length of one such wait.
    lingering: float = 0.1  # How often a node's ranks do not leave a step in time.
    has_solver: bool = False  # Another process does its ranks' work.
    # The further seconds of a step on so many nodes.
    exchanges_s: Callable[[int], float] = lambda nodes: 0.0
    estimates: dict = field(default_factory=dict)  # For its spec.
    # By a gang's name: its launchers. Through these its ranks reach each other.
    wires: dict = field(default_factory=lambda: defaultdict(dict))
    mishaps: set = field(default_factory=set)
    turns: list = field(default_factory=list)  # Those that rank 0 has ended.
    forks: list = field(default_factory=list)  # The hosts on which ranks have got new processes.
    moves: list = field(default_factory=list)  # Of single cores: the step, and a node's new count.

    @property
    def identity(self):
        return {} if self.ranks_max else {RANKS: str(self.partitions)}

    def content(self, form):
        return b"" if form.startswith(FORM_LITERAL) else super().content(form)


class Launcher(Worker):
    def __init__(self, agent, launch):
        super().__init__()
        self.agent, self.launch, self.step = agent, launch, launch.first_step
        ranks, partitions = (
            [at for at, node in enumerate(unpack_indices(owners)) if node == launch.node]
            for owners in (launch.owners, launch.partitions)
        )
        self.hands, self.first_rank = dealt(partitions, len(ranks)), ranks[0]
        self.states = {
            rank: value_of(state["image"]) if self.step else _mix(rank, [])[0]
            for rank, state in zip(partitions, launch.states, strict=True)
        }
        self.sent = {}  # By step: the states from which it began.
        self.is_dead = self.is_abandoned = False
        self.began_at = self.looked_at = 0.0
        self.moved_at = self.held_s = 0.0  # When its cores last changed, and its time until then.
        self.left_s = None  # Of a malleable turn that computes: the core-seconds, as of then.


class GangPool(Pool):
    def execute(self, effect):
        if not isinstance(turn := effect.message, work.Turn):
            super().execute(effect)
            return
        agent, program = self._agent, self._program
        if turn.launch:
            assert turn.launcher not in self.workers
            if (old := self.workers.pop(turn.heir_of, None)) and not old.is_dead:
                assert old.is_abandoned and old.effect is None
            else:
                program.forks.append(agent.host)
            self.workers[turn.launcher] = Launcher(agent, turn.launch)
            program.wires[turn.launcher][turn.launch.node] = self.workers[turn.launcher]
        launcher = self.workers.get(turn.launcher)
        if launcher is None or launcher.is_dead:
            agent.after(0, agent.tell, events.WorkerDied(self._run, effect.rows[0], "was killed"))
            agent.after(0, agent.wake)
            return
        assert launcher.effect is None and launcher.step == turn.step
        launcher.effect, launcher.began_at = effect, agent.clock.now
        launcher.hosted = [*(turn.present or turn.gates)]
        launcher.moved_at, launcher.held_s, launcher.left_s = agent.clock.now, 0.0, None
        for core in launcher.hosted:
            self._set_pace(core, max(program.waits, _WAITS_MIN))
        agent.host.occupy(len(effect.rows))
        launcher.fate = agent.host.ailment(turn) if agent.host.ailment else ""
        if turn.launch:
            agent.after(program.launch_s, self._enter_fence, launcher, effect)
            return
        if launcher.fate in _LOSSES:
            agent.after(_POLL_S, self._lose, launcher, effect)
        elif launcher.fate in ("hangs", "dawdles"):
            agent.after(1, self._straggle, launcher, effect, 0)
        else:
            self._compute(launcher, effect)

    def _lose(self, launcher, effect):
        if launcher.effect is effect:
            error, tries = _LOSSES[launcher.fate]
            self._reply(launcher, work.Raised(error.format(launcher.first_rank), tries=tries))

    def _straggle(self, launcher, effect, stuck_s):
        if launcher.effect is not effect:
            return
        self._from_launcher(launcher, work.Straggling(launcher.first_rank, stuck_s, 0))
        if launcher.fate == "dawdles" and stuck_s == DAWDLING_S:
            self._compute(launcher, effect)
        else:
            self._agent.after(1, self._straggle, launcher, effect, stuck_s + 1)

    def _compute(self, launcher, effect):
        agent, program, turn = self._agent, self._program, effect.message
        launcher.sent[turn.step] = launcher.states
        costs = [program.cost_s(Side.SIMULATION, turn.step, rank) for rank in launcher.states]
        if program.ranks_max:
            all_s = sum(
                program.cost_s(Side.SIMULATION, turn.step, p) for p in range(program.partitions)
            )
            costs = [all_s / len(unpack_indices(launcher.launch.owners))] * len(launcher.hands)
        if turn.present:  # Its part follows the node's ranks, and not its cores.
            self._note_move(launcher)
            launcher.left_s = sum(costs) / (1 - program.waits) / agent.host.speed / agent.host.clock
            self._await_end(launcher)
            return
        ring_s = max(sum(costs[at] for at in ring) for ring in rings(len(costs), len(effect.rows)))
        ring_s /= 1 - program.waits
        ring_s = ring_s / agent.host.speed / agent.host.clock
        ring_s += program.exchanges_s(len(launcher.launch.hosts))
        agent.after(ring_s, self._step, launcher, effect)

    def _await_end(self, launcher):
        def end(token):
            if launcher.token is token:
                launcher.left_s = None
                self._step(launcher, effect)

        effect, launcher.token = launcher.effect, object()
        self._agent.after(launcher.left_s / len(launcher.hosted), end, launcher.token)

    def _note_move(self, launcher):
        since, launcher.moved_at = launcher.moved_at, self._agent.clock.now
        held_s = (launcher.moved_at - since) * len(launcher.hosted or launcher.effect.rows)
        launcher.held_s += held_s
        if launcher.left_s is not None:
            launcher.left_s = max(0.0, launcher.left_s - held_s)

    def _move(self, launcher, core, comes):
        self._note_move(launcher)
        (launcher.hosted.append if comes else launcher.hosted.remove)(core)
        if self._suspended_at is None and not comes:
            self._agent.host.occupy(-1)
        self._set_pace(core, max(self._program.waits, _WAITS_MIN) if comes else 1.0)
        if comes:
            self._agent.host.occupy(1)
        self._program.moves.append((launcher.effect.message.step, len(launcher.hosted)))
        if launcher.left_s is not None:
            self._await_end(launcher)

    def _hand_over(self, launcher, effect, core):
        if launcher.effect is effect:
            self._move(launcher, core, comes=False)
            self._from_launcher(launcher, work.Vacated(core))

    def tell_launcher(self, effect):
        if (launcher := self.workers.get(effect.launcher)) is None or launcher.is_dead:
            return
        if isinstance(effect.message, work.Offer):
            self._move(launcher, effect.message.core, comes=True)
        elif isinstance(effect.message, work.Recall):
            delay_s = self._random.uniform(0, _POLL_S)
            self._agent.after(
                delay_s, self._hand_over, launcher, launcher.effect, effect.message.core
            )
        elif isinstance(effect.message, work.Abandon):
            launcher.is_abandoned = True
            self._agent.after(0.01, self._leave_step, launcher, launcher.effect)
        elif isinstance(effect.message, work.Dismiss):
            self._agent.after(0.01, self.kill, launcher, None)
            self._agent.after(0.01, self._agent.wake)
        else:
            everyone = [*range(len(launcher.launch.hosts))]
            assert sorted(map(int, effect.message.data.split())) == everyone
            self._agent.after(0.01, self._turned, launcher, [RankReport() for _ in launcher.hands])

    def _leave_step(self, launcher, effect):
        if not effect or launcher.effect is not effect:
            return
        stays = effect.message.launch or launcher.fate == "hangs"
        if stays or self._random.random() < self._program.lingering:
            self._agent.after(1.0 * (not effect.message.launch), self.kill, launcher, None)
            self._agent.after(1.0 * (not effect.message.launch), self._agent.wake)
        else:
            launcher.token = launcher.left_s = None
            self._turned(launcher, [RankReport() for _ in launcher.hands])

    def kill(self, worker, blame="was killed"):
        worker.is_dead = True
        super().kill(worker, blame)

    def _enter_fence(self, launcher, effect):
        if launcher.effect is effect:
            self._from_launcher(launcher, work.Fenced(b"%d " % launcher.launch.node))

    def _from_launcher(self, launcher, message):
        self._agent.tell(events.FromLauncher(self._run, launcher.effect.rows[0], message))
        self._agent.wake()

    def _step(self, launcher, effect):
        agent, program, turn = self._agent, self._program, effect.message
        if launcher.effect is not effect:
            return
        is_awake = self._suspended_at is None and launcher.stalled_until <= agent.clock.now
        is_flawed = program.flaw and turn.step == program.flawed_step and 0 in launcher.states
        heard = self._hear(launcher, turn) if is_awake else {}
        if is_awake and is_flawed:
            errors = {"crashes": work.Raised("rank 0 died of a segmentation fault", tries=4)}
            self._reply(launcher, errors.get(program.flaw, work.Raised("ValueError: the flaw")))
        elif heard is None:
            self._reply(launcher, work.Raised("MPI: connection reset", tries=2))
        elif len(heard) < program.partitions:
            agent.after(_POLL_S, self._step, launcher, effect)
        else:
            reports = [self._advance(turn, rank, heard, launcher.fate) for rank in launcher.states]
            pieces = joined(reports, launcher.states)
            launcher.states = {at: value_of(each["state"]) for at, each in pieces.items()}
            if program.ranks_max:
                cpu_s = sum(each.cpu_s for each in reports) / len(launcher.hands)
                hands = ({at: pieces[at] for at in hand} for hand in launcher.hands)
                reports = [RankReport(hand, cpu_s=cpu_s) for hand in hands]
            launcher.step += 1
            if not turn.is_replay:
                agent.host.worked(self._run, Side.SIMULATION)
            self._turned(launcher, reports)

    def _hear(self, launcher, turn):
        """The states that have reached it. A dead rank mostly hangs the others, or else is None."""
        agent, heard = self._agent, {}
        looks = agent.clock.now > max(launcher.began_at, launcher.looked_at) + 2
        for node, other in self._program.wires[turn.launcher].items():
            if not agent.reaches(other.agent):
                if looks:
                    launcher.looked_at = agent.clock.now
                    self._from_launcher(launcher, work.Unanswered([node]))
            elif turn.step in other.sent:
                heard |= other.sent[turn.step]
            elif (other.is_dead or not other.agent.alive) and self._random.random() < 0.05:
                return None
        return heard

    def _advance(self, turn, rank, states, fate):
        program = self._program
        inputs = [states[rank], *(states[each] for each in program._around(rank))]
        differs = fate == "errs" or (turn.is_replay and "replays differ" in program.mishaps)
        noise = [] if program.deterministic and not differs else [self._random.getrandbits(60)]
        [state] = _mix(0, program._chunks(inputs + noise))
        blobs = {"state": program._blob(state, True), "parent": program._blob(states[rank], True)}
        digest = digest_of(turn.step, rank, blobs)
        if fate == "errs":
            self._agent.host._world.wrong_pieces.add(digest.hex())
        if turn.wants_state:
            blobs[STATE + "image"] = image = pickle.loads(pickle.dumps(blobs["state"]))
            image.nbytes = program.state_bytes
        cpu_s = program.cost_s(Side.SIMULATION, turn.step, rank) / self._agent.host.clock
        return RankReport({rank: blobs}, digest, cpu_s=cpu_s * (not program.has_solver))

    def _turned(self, launcher, reports):
        if effect := launcher.effect:
            turn_s = self._agent.clock.now - launcher.began_at
            for each in reports if effect.message.is_probed else ():
                each.probed = Probed(bytes([launcher.fate == "errs"]), cost_s=0.01)
            self._note_move(launcher)
            wall_s = launcher.held_s
            usage = work.Usage(
                wall_s, wall_s * self._agent.host.speed, sum(r.cpu_s for r in reports)
            )
            share = self._program.exchanges_s(len(launcher.launch.hosts)) / (turn_s or 1)
            for each in reports:  # They poll meanwhile.
                each.waited_s = min(share, 1) * wall_s / len(reports)
                each.cpu_s += each.waited_s
            if 0 in launcher.states and not launcher.is_abandoned:
                self._program.turns.append(effect.message)
            waits_s = self._program.waits * wall_s
            waits = {"waits_s": waits_s, "spells": int(waits_s / self._program.wait_s)}
            self._reply(launcher, work.Turned(reports, usage, turn_s, True, **waits))
