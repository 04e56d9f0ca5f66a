"""Equal sets count as the same output in any order, and unequal ones do not."""

from types import SimpleNamespace

import pytest

from lockstep.node.core.stealing import digests
from lockstep.worker.encoding import parts_of


@pytest.fixture
def digest(monkeypatch):
    def of(value):
        form, [data] = parts_of(value)
        return digests.digest_of([SimpleNamespace(form=form, data=bytes(data))])

    monkeypatch.setattr(digests, "bytes_of", lambda blob: blob.data)
    monkeypatch.setattr(digests, "hash_blobs", lambda state, blobs: state.update(blobs[0].data))
    return of


@pytest.mark.parametrize("kind", [set, frozenset])
@pytest.mark.parametrize("ballast", [0, 50_000])
def test_the_order_of_a_set_does_not_count(digest, kind, ballast):
    one, other = ({"a": [kind(each)], "b": [0.5] * ballast} for each in ([0, 8], [8, 0]))
    assert parts_of(one) != parts_of(other)  # They collide, so the first to come is the first.
    assert digest(one) == digest(other)


def test_its_numbers_do_and_so_does_the_order_of_a_list(digest):
    assert digest({1.0, None}) != digest({1.0000001, None})
    assert digest([{None}, 2.0]) != digest([{None}, 2.5])
    assert digest([0, 8]) != digest([8, 0])
