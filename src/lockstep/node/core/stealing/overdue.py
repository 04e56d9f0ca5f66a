"""Also starts an overdue task elsewhere, and takes the outputs of whichever run ends first.

Only another run can tell a hung task from a long one, so none is ended before its outputs are
there. See journal/hung-tasks.md.
"""

import copy
import functools
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from msgspec import structs

from lockstep.node.core.scheduling.ready_queue import Item, OwnTask, ReadyQueue, StolenTask
from lockstep.node.core.stealing.reruns import Reruns
from lockstep.protocol.peer import Repeated
from lockstep.protocol.work import Called

_AFTER_REFUSAL, _AFTER_START = 1.15, 3.0  # The task's age at the next try, over that at this one.
_RIVALS_MAX = 2


@dataclass
class _Race:
    rivals: set[int] = field(default_factory=set)
    tries: int = 0
    next_age_s: float = 0.0


class Overdue:
    """For one generation."""

    def __init__(
        self, reruns: Reruns, lanes: Sequence[ReadyQueue], finish: Callable[[OwnTask, Called], None]
    ) -> None:
        self._reruns = reruns
        self._lanes = lanes
        self._finish = finish
        self._races: dict[Item, _Race] = {}

    def on_overdue(self, task: OwnTask | StolenTask, age_s: float) -> None:
        """Call it again and again. Only a node with nothing else to start takes the task."""
        race = self._races.setdefault(task, _Race())
        if age_s < race.next_age_s:
            return
        if len(race.rivals) == _RIVALS_MAX:  # They may hang too.
            self._reruns.cancel([oldest := min(race.rivals)])
            race.rivals.remove(oldest)
        here, crew = self._reruns.here, self._reruns.record.plan.crew
        nodes = [*(self._reruns.peers() or (each for each in crew if each != here)), here]
        node, call = nodes[race.tries % len(nodes)], task.message()
        race.tries, race.next_age_s = race.tries + 1, age_s * _AFTER_START
        if isinstance(task, OwnTask):
            task.inputs = call.inputs
        call = structs.replace(call, inputs=[*map(copy.copy, call.inputs)])  # They may be moved.
        answer = functools.partial(self._on_answer, task, age_s)
        number = self._reruns.ask(node, task, call, answer, age_s)
        if self._reruns.awaits(number):
            race.rivals.add(number)

    def on_ended(self, task: Item) -> None:
        if race := self._races.pop(task, None):
            self._reruns.cancel(sorted(race.rivals))

    def _on_answer(self, task: Item, age_s: float, answer: Repeated) -> None:
        if answer.usage is None:
            self._races[task].rivals.discard(answer.id)
            self._races[task].next_age_s = age_s * _AFTER_REFUSAL
            return
        self.on_ended(task)
        task.is_beaten, is_wanted = True, task.lane is self._lanes[task.lane.side]
        if isinstance(task, OwnTask) and is_wanted and len(answer.blobs) == task.job.outputs:
            task.is_moot = True
            self._finish(task, Called(answer.blobs, answer.usage, answer.receipt))
        else:  # It is another node's, or an earlier attempt's. Only its core matters.
            task.lane.predictor.learn(task.name, -1, answer.usage.cost_s, 0)
