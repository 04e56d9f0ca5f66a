"""Finds a node that computes wrong numbers, by running the same task on several machines.

Nothing of a step is stored while one of its tasks is being compared, or if an output that it has
used was outvoted.
"""

import copy
import functools
from collections import Counter
from collections.abc import Callable, Set
from dataclasses import dataclass, field

from msgspec import structs

from lockstep.node.core.scheduling.costs import LENGTHY_S, SHIP_BYTE_S
from lockstep.node.core.scheduling.partition_graph import Part
from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, StolenTask
from lockstep.node.core.stealing.digests import digest_of, may_hold_objects
from lockstep.node.core.stealing.reruns import Reruns
from lockstep.node.core.stealing.sampling import Sample, Sampling
from lockstep.node.core.stealing.votes import Verdict, Votes
from lockstep.protocol.control import Broken, Disagreement, Suspicion
from lockstep.protocol.graph import START, Side
from lockstep.protocol.peer import Repeated
from lockstep.protocol.work import Call, Called

_PANEL = 5  # So two nodes with the same fault do not outvote a sound one.
_MISSES = 3  # In a row. Then a node is not asked again, and its last answer stands.
_DEAR_TIE_S = 0.1
_HANDLING_S = 0.002  # Of the two agents.
_PATIENCE_S, _PATIENCE_TASKS = 5.0, 5
_MEMORY_SHARE = 1 / 32
_BYTES_MAX = 1 << 28  # The agent hashes them.
_ALWAYS_S, _RUN_SHARE = 1.0, 0.01  # A longer task is compared only if the run is long enough.
_LONG_S = 30.0  # Such a task delays no pause, and is random once three machines differ.


@dataclass(eq=False)
class _Trial:
    task: Item
    name: str
    call: Call
    sample: Sample
    cost_s: float
    releases: dict[int, Callable[[], None]]  # By step, what ends its hold.
    spares: list[str]  # The nodes that may be asked next.
    digests: dict[str, bytes]  # Of this vote, by node.
    votes: Votes | None = None  # Once they have differed.
    misses: Counter[str] = field(default_factory=Counter)  # Each node's, since its last answer.
    worked_from: dict[str, int] = field(default_factory=dict)
    agreed_before: dict[str, int] = field(default_factory=dict)
    asked: dict[str, int] = field(default_factory=dict)
    may_hold_objects: bool = False
    varies: bool = False  # By its program's word.
    due: float = 0.0


@dataclass(eq=False)
class _HeadStart:
    """A second run that began beside the first."""

    task: OwnTask | StolenTask
    node: str
    is_claimed: bool = False  # By a node that has come back, so no sample decides on it.
    number: int = -1
    answer: Repeated | None = None
    trial: _Trial | None = None  # Once the first run has ended.


def _name_of(task: OwnTask | StolenTask) -> str:
    return task.job.kind if isinstance(task, OwnTask) else task.name


class Comparisons:
    """For one generation."""

    def __init__(
        self,
        sampling: Sampling,
        reruns: Reruns,
        memory_bytes: int,
        hold: Callable[[Side, int], Callable[[], None]],
    ) -> None:
        """`hold` keeps back what is made for a step, and returns what lets it go."""
        self.found: list[Disagreement | Broken] = []  # For the run to take.
        self._sampling = sampling
        self._reruns = reruns
        self._bytes_max = min(memory_bytes * _MEMORY_SHARE, _BYTES_MAX)
        self._hold = hold
        self._trials: dict[tuple[Side, str], _Trial] = {}
        self._head_starts: list[_HeadStart] = []
        self._is_healing = False
        self._now = self._step_s = 0.0
        sampling.retake()

    def tick(self, step_s: float, now: float) -> None:
        """A step takes this node `step_s`, as far as that is known."""
        self._now, self._step_s = now, step_s
        for trial in [each for each in self._trials.values() if each.asked and each.due < now]:
            late, trial.asked = trial.asked, {}
            self._reruns.cancel(late.values())
            for node in late:
                self._missed(trial, node)
            self._count(trial)

    def suspicions(self) -> list[Suspicion]:
        """The leader must know of these, since a fault may end this attempt before the verdict.

        A new task has spoilt no saved step, and may well be random.
        """
        return [
            Suspicion(min(each.releases), self._disagreement(each, each.votes))
            for each in self._trials.values()
            if each.votes and each.votes.is_suspicious
            if not self._sampling.is_new(each.task.lane.side, each.name, min(each.releases))
        ]

    def on_recalled(self, task: OwnTask, reply: Called) -> bool:
        """For outputs from before a recovery, which may have ended a vote. Whether to use them."""
        if self._sampling.disputed.get((task.lane.side, _name_of(task))) == task.step:
            return False
        self.on_done(task, reply)
        return True

    def hasten(self, guests: Set[StolenTask], is_healing: bool) -> None:
        """Runs a newcomer's long task twice at once. In a row, they would outlast a heal's 30 s."""
        self._is_healing, record = is_healing, self._reruns.record
        for start in self._head_starts[:]:
            is_over = start.task.is_obsolete(record) or start.task.is_moot
            if is_over or not (start.is_claimed or start.task in guests):
                self._head_starts.remove(start)
                self._reruns.cancel([start.number])
        lengthy = (each for each in guests if each.predicted_s > LENGTHY_S and not each.wide)
        for task in sorted(lengthy, key=lambda each: (each.step, each.owner, each.id)):
            key, call = (task.lane.side, task.name), task.message()
            begun = ((each.task.lane.side, _name_of(each.task)) for each in self._head_starts)
            if key in self._trials or key in begun or not self._is_possible():
                continue
            sample = self._sampling.begin(task.lane.side, task.step, record, self._now)
            is_dear = self._is_dear(task, task.predicted_s, self._steps_for(task))
            is_large = sum(blob.nbytes for blob in call.inputs) > self._bytes_max
            is_wanted = not sample.number and self._sampling.wants(sample, task.name, task.step)
            if is_wanted and not (is_dear or is_large):
                peers = self._reruns.peers()
                node = task.owner if task.owner in peers else peers[0]
                self._start(_HeadStart(task, node))

    def run_beside(self, task: OwnTask | StolenTask, node: str) -> None:
        """A node that has come back repeats the one task that is left, and so checks it."""
        for start in self._head_starts:
            if start.task is task and start.node == node:
                start.is_claimed = True
                return
        self._start(_HeadStart(task, node, is_claimed=True))

    def _start(self, start: _HeadStart) -> None:
        self._head_starts.append(start)
        call, name = start.task.message(), _name_of(start.task)
        if isinstance(start.task, OwnTask):
            start.task.inputs = call.inputs
        call = structs.replace(call, inputs=[*map(copy.copy, call.inputs)])
        answer = functools.partial(self._on_early_answer, start)
        start.number = self._reruns.ask(start.node, start.task, call, answer, None, name)

    def on_unfolded(self, part: Part, partitions: list[int]) -> None:
        """`partitions` are all that this node has in that step."""
        flow = part.flow
        self._sampling.note_work(flow.step)
        sample = self._sampling.begin(flow.side, flow.step, self._reruns.record, self._now)
        if self._is_possible():
            self._sampling.choose(sample, part, partitions)
        else:
            sample.is_whole = False

    def on_done(self, task: OwnTask | StolenTask, reply: Called) -> None:
        """Before its outputs go anywhere."""
        side, record, sampling = task.lane.side, self._reruns.record, self._sampling
        sample = sampling.begin(side, task.step, record, self._now)
        name = _name_of(task)
        if trial := self._trials.get((side, name)):
            if task.step < min(trial.releases):  # Stolen tasks come in any order of steps.
                trial.releases[task.step] = self._hold(side, task.step)
            return
        starts = [each for each in self._head_starts if each.task is task]
        is_paid_for = any(each.is_claimed for each in starts) and sampling.is_repeatable(name)
        if not ((is_paid_for or sampling.wants(sample, name, task.step)) and self._is_possible()):
            return
        call = task.message()
        nbytes = sum(blob.nbytes for blob in (*call.inputs, *reply.outputs))
        cost_s = reply.usage.wall_s + nbytes * SHIP_BYTE_S + _HANDLING_S
        is_dear = not is_paid_for and self._is_dear(task, cost_s, record.spec.steps)
        is_dear |= nbytes > self._bytes_max
        # The digits of a wide task may depend on its cores.
        if is_dear or task.wide or (isinstance(task, OwnTask) and task.job.builtin):
            sampling.take(sample, side, name, task.step)
            sample.cost_s += _HANDLING_S
            return
        if cost_s > _LONG_S and self._is_dear(task, cost_s, self._steps_for(task)):
            sample.is_whole = False  # The run is about to pause, and is compared when it resumes.
            return
        is_routine = sample.number > 0 and task.step < record.last_step
        if cost_s > LENGTHY_S and self._is_healing and is_routine and not is_paid_for:
            sample.is_whole = False  # It can wait until the run has healed.
            return
        peers = self._reruns.peers()
        first = sample.number % len(peers)
        own = {self._reruns.here: digest_of(reply.outputs)}
        about = (task, name, call, sample, cost_s, {task.step: self._hold(side, task.step)})
        spares = peers[first:] + peers[:first] + self._reruns.third_machine()
        trial = self._trials[side, name] = _Trial(*about, spares, own)
        trial.may_hold_objects = may_hold_objects(reply.outputs)
        sample.cost_s += cost_s * (task.step != START)  # No later sample has those tasks.
        if starts:
            self._adopt(starts, trial)
        else:
            self._count(trial)

    def _adopt(self, starts: list[_HeadStart], trial: _Trial) -> None:
        for start in starts:
            self._head_starts.remove(start)
            start.trial, trial.asked[start.node] = trial, start.number
        trial.spares = [node for node in trial.spares if node not in trial.asked]
        trial.due = self._due(trial)
        for start in starts:
            if start.answer:
                self._on_answer(trial, start.node, start.answer)

    def _on_early_answer(self, start: _HeadStart, answer: Repeated) -> None:
        start.answer = answer
        if start.trial:
            self._on_answer(start.trial, start.node, answer)

    def _steps_for(self, task: Item) -> int:
        """That are to repay its comparison: the whole run's, or those before a pause."""
        record = self._reruns.record
        is_pausing = record.last_step + 1 < record.spec.steps
        return record.last_step + 1 - task.step if is_pausing else record.spec.steps

    def _is_dear(self, task: Item, cost_s: float, steps: int) -> bool:
        """Never in the last step, since that one comparison vouches for the whole run."""
        is_last = task.step == self._reruns.record.spec.steps - 1
        limit_s = max(_ALWAYS_S, _RUN_SHARE * steps * max(cost_s, self._step_s))
        return cost_s > limit_s and not is_last

    def _is_possible(self) -> bool:
        return bool(self._reruns.peers()) and not self._reruns.record.spec.sleeping

    def _due(self, trial: _Trial) -> float:
        longest_s = max(trial.cost_s, *(e.predictor.longest_s for e in trial.task.lane.siblings))
        return self._now + _PATIENCE_S + _PATIENCE_TASKS * longest_s

    def _ask(self, trial: _Trial, nodes: list[str]) -> None:
        trial.due = self._due(trial)
        trial.asked |= dict.fromkeys(nodes, -1)  # This node may answer at once.
        for node in nodes:
            answer = functools.partial(self._on_answer, trial, node)
            number = self._reruns.ask(node, trial.task, trial.call, answer, None, trial.name)
            if node in trial.asked:
                trial.asked[node] = number

    def _on_answer(self, trial: _Trial, node: str, answer: Repeated) -> None:
        del trial.asked[node]
        trial.varies |= answer.varies
        if answer.signature is None:
            self._missed(trial, node)
        # Libraries choose their code by the processor, and the last digits follow.
        elif answer.signature.processor == self._sampling.signature.processor:
            del trial.misses[node]
            trial.digests[node] = answer.digest
            trial.agreed_before[node] = answer.signature.agreed_before
            first = answer.signature.worked_from
            trial.worked_from[node] = self._reruns.record.spec.steps if first is None else first
        if not trial.asked:
            self._count(trial)

    def _missed(self, trial: _Trial, node: str) -> None:
        """Its answer is late or lost, or the task has failed there."""
        trial.misses[node] += 1
        if trial.misses[node] < _MISSES:
            trial.spares.append(node)

    def _count(self, trial: _Trial) -> None:
        """Everyone who was asked has answered, or has missed."""
        kinds = len({*trial.digests.values()})
        seems_random = kinds == len(trial.digests) and trial.cost_s > _LONG_S
        size = _PANEL if trial.votes else 2 if kinds < 2 else 3 if seems_random else _PANEL
        lacking = size - len(trial.digests)
        if trial.varies:
            self._give_up(trial)
        elif kinds > 1 and trial.may_hold_objects and not trial.call.is_canonical:
            trial.call = structs.replace(trial.call, is_canonical=True)
            nodes, trial.digests = [*trial.digests], {}
            self._ask(trial, nodes)
        elif self._reruns.here in trial.spares:  # Its own output is the one at stake.
            trial.spares.remove(self._reruns.here)
            self._ask(trial, [self._reruns.here])
        elif lacking > 0 and trial.spares:
            nodes, trial.spares = trial.spares[:lacking], trial.spares[lacking:]
            self._ask(trial, nodes)
        elif trial.votes or kinds > 1:
            self._judge(trial)
        elif trial.digests and self._reruns.here not in trial.digests:
            self._discard(trial)
        else:
            if len(trial.digests) > 1 and not trial.call.is_canonical:
                self._sampling.agreed(trial.task.lane.side, trial.name, trial.sample)
            else:
                trial.sample.is_whole = False
            self._close(trial)

    def _judge(self, trial: _Trial) -> None:
        sampling, key, step = self._sampling, (trial.task.lane.side, trial.name), trial.task.step
        votes = trial.votes or Votes(sampling.outvoted[key])
        sampling.disputed[key] = step
        trial.sample.cost_s += trial.cost_s * bool(trial.votes)
        trial.votes, digests, here = votes, votes.last | trial.digests, self._reruns.here
        voters = [node for node in digests if trial.misses[node] < _MISSES]
        verdict = votes.add(digests, trial.cost_s >= _DEAR_TIE_S and len(voters) == len(digests))
        is_unrepeated = votes.is_calm and votes.first.get(here, b"") != votes.last.get(here)
        # No fault strikes only the first run in two samples in a row. A task with a cache does.
        is_again = is_unrepeated and sampling.discarded.get(key, step) < step
        if is_again and not votes.is_suspicious:
            self._give_up(trial, is_dear=True)  # It would cost each other node a recovery too.
        elif verdict is Verdict.RANDOM:
            self._give_up(trial)
        elif verdict is Verdict.OPEN and voters:
            trial.digests, trial.spares = {}, []
            self._ask(trial, voters)
        elif verdict is not Verdict.UNKNOWN:
            self.found.append(self._disagreement(trial, votes))
            if not votes.has_majority:  # Otherwise the step is held until the recovery.
                self._give_up(trial)
        elif is_unrepeated:
            sampling.discarded[key] = step
            self._discard(trial)
        else:
            trial.sample.is_whole = False
            self._close(trial)

    def _disagreement(self, trial: _Trial, votes: Votes) -> Disagreement:
        """This node's first run is no answer, so its signature may be missing."""
        record, side, here = self._reruns.record, trial.task.lane.side, self._reruns.here
        own = self._sampling.signature_for(side, trial.name)
        worked_from = {here: own.worked_from or 0} | trial.worked_from
        agreed_before = {here: own.agreed_before} | trial.agreed_before
        since = min(worked_from[node] for node in votes.odd)
        agreed = min(agreed_before[node] for node in votes.odd)
        about = (trial.name, since, votes.has_majority, votes.is_steady, agreed)
        return Disagreement(record.id, record.generation, tuple(sorted(votes.odd)), *about)

    def _discard(self, trial: _Trial) -> None:
        """No machine has repeated the output that the step has used, so it stays held."""
        record, trial.votes = self._reruns.record, None
        cause = f"could not repeat its own output of task {trial.name}"
        self.found.append(Broken(record.id, record.generation, cause=cause, is_outside=True))

    def _give_up(self, trial: _Trial, is_dear: bool = False) -> None:
        is_dear |= trial.cost_s > _ALWAYS_S
        self._sampling.leave_out(trial.task.lane.side, trial.name, is_dear)
        self._close(trial)

    def _close(self, trial: _Trial) -> None:
        del self._trials[trial.task.lane.side, trial.name]
        self._sampling.take(trial.sample, trial.task.lane.side, trial.name, trial.task.step)
        for release in trial.releases.values():
            release()
