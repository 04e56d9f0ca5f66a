"""A gang's state, which the pieces of many steps hand on, is written once on each holder."""

import itertools
import os

import pytest

from lockstep.protocol import vault as v
from lockstep.protocol.gang import PACK, STATE
from tests.vault.harness import bytes_read, copy_of, flip, key, noise
from tests.waiting import eventually

STATES = [noise(3_000_001, seed) for seed in (100, 101)]


def blocks(step):
    return {
        "before": noise(70_000, step),
        STATE + "image": STATES[step // 3],
        "after": noise(9, step),
    }


def save(owner, partner, step):
    name, blobs = key(step, 0), owner.blobs(**blocks(step))
    assert owner.call(v.Write(name, blobs)) == v.Done()
    assert owner.call(v.Send(name, 1, partner.member, blobs)) == v.Done()
    return copy_of(name, blobs)


def files(node):
    return {(path, path.stat().st_ino) for path in node.folder.rglob("*.block")}


def test_a_state_outlives_its_own_step_and_goes_with_the_last_that_needs_it(lab):
    nodes = lab.node(), lab.node()
    copies = [save(*nodes, 0)]
    first = [*map(files, nodes)]
    copies += [save(*nodes, step) for step in (1, 2)]
    assert [*map(files, nodes)] == first and [*map(len, first)] == [1, 1]
    copies.append(save(*nodes, 3))
    for node in nodes:
        assert sum(path.stat().st_size for path in node.segments()) < len(STATES[0])
        node.keep(1)  # Which deletes steps 0 and 1.
        assert {*copies[2:]} <= node.restart().survey()[0]
        assert [node.load(copy) for copy in copies[2:]] == [blocks(2), blocks(3)]
        node.keep(2)
        eventually(lambda node=node: len([*node.folder.rglob("*.block")]) == 1)
        assert node.load(copies[3]) == blocks(3)


@pytest.mark.parametrize("is_read", [True, False], ids=["noticed", "unnoticed"])
@pytest.mark.parametrize("fate", ["rots", "is deleted", "is cut short"])
def test_a_bad_state_spoils_its_pieces_and_is_written_again_for_the_next(lab, fate, is_read):
    nodes = lab.node(), lab.node()
    save(*nodes, 0)
    for node in nodes:
        [(path, _)] = files(node)
        if fate == "rots":
            flip(node.folder, STATES[0][2_000_000:2_000_016])
        else:
            path.unlink() if fate == "is deleted" else path.write_bytes(STATES[0][:1000])
        node.keep()
        if is_read:
            assert node.survey() == (set(), True)
    copy = save(*nodes, 1)
    assert [node.load(copy) for node in nodes] == [blocks(1)] * 2


def test_a_folder_s_packs_are_read_back_in_turn_and_at_once_if_they_were_touched(lab):
    nodes, packs = (lab.node(), lab.node()), {f"{PACK}{n}": noise(1 << 20, n) for n in range(16)}
    blobs, steps = nodes[0].blobs(**packs), itertools.count()

    def save_again():
        name = key(next(steps), 0)
        nodes[0].do(v.Write(name, blobs), v.Send(name, 1, nodes[1].member, blobs))
        return copy_of(name, blobs)

    def reads_of_a_step():
        before = bytes_read(nodes[1].process.pid)
        save_again()
        return bytes_read(nodes[1].process.pid) - before

    save_again()
    eventually(lambda: reads_of_a_step() < 1 << 20)
    flip(nodes[1].folder, packs[f"{PACK}3"][:16])
    assert nodes[1].load(save_again()) == packs
    for path, _ in files(nodes[1]):  # Rot leaves a file's time as it was.
        was = path.stat()
        path.write_bytes(bytes(was.st_size))
        os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
    good = {*packs.values()}
    eventually(lambda: save_again() and {p.read_bytes() for p, _ in files(nodes[1])} == good)
