"""Deals the tests out to the workers in batches, of which the longest start first."""

import itertools
from dataclasses import dataclass, field

_BATCH_S_MAX = 60.0
_BATCHES_PER_WORKER = 4  # At least, so that a few files also keep all workers busy.
_TESTS_MAX = 40  # It bounds the harm of a record that is out of date.


@dataclass
class Batch:
    tests: list = field(default_factory=list)
    seconds: float = 0.0

    def add(self, test, seconds):
        self.tests.append(test)
        self.seconds += seconds


def of_neighbours(seconds, workers):
    """A batch has tests of one file in their order, so they share fixtures and loaded code."""
    limit_s = min(_BATCH_S_MAX, sum(seconds.values()) / workers / _BATCHES_PER_WORKER)
    batches = []
    for _, tests in itertools.groupby(seconds, key=lambda test: test.path):
        batches.append(batch := Batch())
        for test in tests:
            is_full = batch.seconds + seconds[test] > limit_s or len(batch.tests) == _TESTS_MAX
            if batch.tests and is_full:
                batches.append(batch := Batch())
            batch.add(test, seconds[test])
    return batches


def mixed(kinds):
    """All kinds advance at the same pace, each from its longest batch.

    A kind's tests tend to want the same thing at the same moment, such as five cores or the disk.
    """
    placed = []
    for batches in kinds:
        total_s, done_s = sum(batch.seconds for batch in batches) or 1, 0.0
        for batch in sorted(batches, key=lambda batch: batch.seconds, reverse=True):
            placed.append((done_s / total_s, -batch.seconds, batch))
            done_s += batch.seconds
    return [batch for *_, batch in sorted(placed, key=lambda place: place[:2])]


def evenly(seconds, count):
    """So many batches, of about the same length."""
    batches = [Batch() for _ in range(count)]
    for test in sorted(seconds, key=seconds.get, reverse=True):
        min(batches, key=lambda batch: (batch.seconds, len(batch.tests))).add(test, seconds[test])
    return batches
