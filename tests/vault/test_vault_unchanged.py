"""A block that has not changed since the last step is not sent again."""

import shutil

import pytest

from lockstep.board import bytes_of
from lockstep.protocol import vault as v
from lockstep.protocol.record import Kind
from tests.vault.harness import copy_of, flip, key, noise

FIXED = noise(3_000_001, 1)


def blocks(step):
    moving = {"before": noise(70_000, step + 2), "after": noise(10, step + 2)}
    return {"before": moving["before"], "fixed": FIXED, "none": b"", "after": moving["after"]}


def send(owner, partner, step, kind=Kind.PIECE, hide=False):
    """With `hide`, the fixed block's bytes are ruined, so a copy that sends them fails."""
    copies, requests = [], []
    for partition in range(3):
        name, blobs = key(step, partition, kind=kind), owner.blobs(**blocks(step))
        if hide:
            bytes_of(blobs["fixed"])[:4] = b"ruin"
        copies.append(copy_of(name, blobs))
        requests.append(owner.ask(v.Send(name, 1, partner.member, blobs)))
    return copies, [request.result(60) for request in requests]


@pytest.mark.parametrize("kind", [Kind.PIECE, Kind.CARRY])
def test_each_copy_stands_alone_although_only_its_changes_were_sent(lab, kind):
    owner, partner = lab.node(), lab.node()
    for step in range(3):
        copies, replies = send(owner, partner, step, kind, hide=step > 0)
        assert replies == [v.Done()] * 3
    partner.keep(2 if kind is Kind.CARRY else 1)  # Which deletes the earlier steps.
    assert partner.restart().survey() == (set(copies), False)
    assert [partner.load(copy) for copy in copies] == [blocks(2)] * 3


@pytest.mark.parametrize("fate", ["rots", "is deleted", "goes with the disk"])
def test_everything_is_sent_if_the_partner_s_earlier_copy_fails(lab, fate):
    owner, partner = lab.node(), lab.node()
    send(owner, partner, 0)
    if fate == "rots":
        flip(partner.folder, FIXED[2_000_000:2_000_016])
    elif fate == "is deleted":
        for path in partner.segments():
            path.unlink()
    else:
        partner.kill()
        shutil.rmtree(partner.folder)
        partner.start()
    copies, replies = send(owner, partner, 1)
    assert replies == [v.Done()] * 3
    assert [partner.load(copy) for copy in copies] == [blocks(1)] * 3


def test_a_block_that_is_wrong_in_memory_is_still_refused(lab):
    owner, partner = lab.node(), lab.node()
    send(owner, partner, 0)
    blobs = owner.blobs(**blocks(1))
    bytes_of(blobs["before"])[:4] = b"ruin"
    assert owner.call(v.Send(key(1), 1, partner.member, blobs)).cause is v.Cause.ALTERED
