"""A node's ranks yield to strangers only together, and only after some work."""

import ctypes

import pytest

from lockstep.worker.gang import baton

SLICE_MS, SHORT_MS, LONG_MS = 4, 0.1, 1


class Node:
    def __init__(self):
        self._shared = (ctypes.c_int64 * 16)()

    def may_yield(self, now_ms, waited_ms):
        return self._call(baton.native.lockstep_may_yield, now_ms, waited_ms)

    def come_back(self, now_ms, away_ms):
        self._call(baton.native.lockstep_note_yield, now_ms, away_ms)

    def _call(self, function, *times_ms):
        return function(self._shared, *(ctypes.c_int64(int(each * 1e6)) for each in times_ms))


@pytest.fixture
def node():
    """A stranger has just had a slice."""
    (node := Node()).come_back(100, SLICE_MS)
    return node


def test_any_wait_yields_to_services():
    (node := Node()).come_back(100, 0.2)
    assert node.may_yield(100.1, 0)


def test_one_long_wait_lets_all_ranks_yield_for_a_moment(node):
    assert not node.may_yield(115, SHORT_MS)
    assert node.may_yield(116, LONG_MS)
    assert node.may_yield(116.2, 0)
    assert not node.may_yield(118, SHORT_MS)


def test_the_wait_for_a_rank_that_comes_back_later_opens_no_pause(node):
    assert not node.may_yield(100 + SLICE_MS, SLICE_MS)


def test_a_stranger_is_forgotten_and_so_is_a_long_stop(node):
    assert node.may_yield(400, 0)
    node.come_back(60_000, 59_000)
    assert node.may_yield(62_000, 0)
