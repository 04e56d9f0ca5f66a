"""Lets only as many graphs unfold at once as the agent can post meanwhile.

All partitions of a step end together. If all unfolded at once, every core would wait for the agent.
"""

import math
from collections import deque

from lockstep.node.core.lane import Lane, Unfolding
from lockstep.protocol.work import Unfolded

_POST_S, _POST_TASK_S = 0.0002, 0.000005
_SLACK = 2


class Unfolder:
    def __init__(self, lane: Lane) -> None:
        self._lane = lane
        self._held: deque[Unfolding] = deque()
        self._started = 0
        self._at_once = math.inf

    def add(self, item: Unfolding) -> None:
        self._held.append(item)
        self._release()

    def on_unfolded(self, reply: Unfolded) -> None:
        post_s = _POST_S + _POST_TASK_S * len(reply.graph.tasks)
        self._at_once = 1 + _SLACK * reply.wall_s / post_s
        self._started -= 1
        self._release()

    def _release(self) -> None:
        while self._held and self._started < self._at_once:
            self._started += 1
            self._lane.push(self._held.popleft())
