"""Judges whether shipping already evens out a run's load, so that a move would gain nothing.

A layout is two steps late. Under a hot spot that moves, it piles work where the spot has
arrived meanwhile, and every move opens new links.
"""

import statistics
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.placement.balance import CHEAP, MOVE_BYTE_S
from lockstep.protocol.record import RunRecord

_SAMPLE_EVERY_S = 2.0
_SAMPLES = 5
_WELL_USED = 0.8
_LEVEL = 1.25


class _Reading(NamedTuple):
    at: float
    busy_s: float
    nbytes: float


class Relief:
    def __init__(self) -> None:
        self._samples: deque[dict[str, _Reading]] = deque(maxlen=_SAMPLES)
        self._generation = self._sampled_at = -1.0

    def observe(self, record: RunRecord, nodes: Mapping[str, NodeState]) -> None:
        """Call it when a step is published, as whole steps hide the phases within each."""
        if record.generation != self._generation:
            self._generation, self._sampled_at = record.generation, -_SAMPLE_EVERY_S
            self._samples.clear()
        now = max(node.heard_at for node in nodes.values())
        if now >= self._sampled_at + _SAMPLE_EVERY_S:
            self._sampled_at = now
            self._samples.append(
                {
                    name: _Reading(node.heard_at, meter.counters.busy_s, meter.counters.bytes_moved)
                    for name, node in nodes.items()
                    for meter in node.report.meters
                    if (meter.run, meter.generation) == (record.id, record.generation)
                }
            )

    def suffices(self, cores: Mapping[str, float], slow_owner: bool) -> bool:
        """It gets the benefit of the doubt for the first seconds."""
        if len(self._samples) < 2:
            return True
        first, last = self._samples[0], self._samples[-1]
        spans = {
            name: _Reading(*(b - a for a, b in zip(first[name], last[name], strict=True)))
            for name in cores
            if name in first and name in last and last[name].at > first[name].at
        }
        busy_s = sum(span.busy_s for span in spans.values())
        if MOVE_BYTE_S * sum(span.nbytes for span in spans.values()) >= CHEAP * busy_s:
            return False
        shares = [span.busy_s / span.at / cores[name] for name, span in spans.items()]
        mean = statistics.fmean(shares)
        # Nodes that are all equally idle wait for something else, unless a slow one holds them up.
        return mean >= _WELL_USED or (max(shares) <= _LEVEL * mean and not slow_owner)
