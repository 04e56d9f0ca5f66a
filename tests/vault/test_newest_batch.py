"""A copy that rots before its segment's head, which says that it was confirmed, is on the disk."""

import pytest

from tests.vault.harness import flip, key, noise


@pytest.fixture
def after_both_faults(lab):
    """The copy that is left, and what the vault finds."""
    node = lab.node()
    node.keep()
    first = node.write(key(0, 0), a=noise(5000))
    [path] = (each for each in node.segments() if noise(5000) in each.read_bytes())
    head = path.read_bytes()[:512]
    node.write(key(0, 1), a=noise(5000, 1))
    node.kill()
    with path.open("r+b") as file:
        file.write(head)
    flip(node.folder, noise(5000, 1)[100:130])
    return first, *node.start().survey()


def test_it_is_never_used(after_both_faults):
    first, found, _ = after_both_faults
    assert found == {first}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a torn write")
def test_it_is_reported_as_damage(after_both_faults):
    assert after_both_faults[2]
