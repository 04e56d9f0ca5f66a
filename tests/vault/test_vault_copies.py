"""Storing, sending, fencing and deleting."""

import os
import socket
import subprocess
import sys

import psutil
import pytest

from lockstep.protocol import vault as v
from lockstep.protocol.graph import NOTHING
from lockstep.protocol.layout import Layout, pack_indices
from lockstep.protocol.record import Kind, Phase, Plan, SavedStep, Term
from tests.vault.harness import PATIENCE_S, RUN, copy_of, key, noise, record, until


@pytest.mark.parametrize("sizes", [(), (0,), (1, 0, 63), (70_000, 5), (3_000_001, 20_000_000)])
def test_a_copy_comes_back_from_both_disks_after_a_crash(lab, sizes):
    here, there = lab.node(), lab.node()
    blocks = {f"b{index}": noise(size, index) for index, size in enumerate(sizes)}
    blobs = here.blobs(**blocks) | ({"none": NOTHING} if sizes else {})
    name = key(0, 3, kind=Kind.CARRY)
    here.do(v.Write(name, blobs), v.Send(name, 1, there.member, blobs))
    copy = copy_of(name, blobs)
    assert there.arrived.get(timeout=PATIENCE_S) == copy
    for node in (here, there):
        node.restart().keep()
        assert node.survey() == ({copy}, False)
        assert node.load(copy) == blocks | ({"none": b""} if sizes else {})


def test_the_term_and_the_latest_record_survive(lab):
    node = lab.node()
    records = [record(published) for published in range(200)]
    node.do(v.KeepTerm(Term("id", 7, "x")), *map(v.KeepRecord, records), v.KeepRecord(records[5]))
    node.restart()
    assert (node.opened.term, node.opened.records) == (Term("id", 7, "x"), records[-1:])


def test_a_copy_is_sent_from_disk_and_announced_each_time(lab):
    here, there = lab.node(), lab.node()
    copy = here.write(key(0), a=noise(3_000_000))
    for node in (here, there):
        node.keep(generation=2, attempt=1)
    for _ in range(2):
        here.do(v.Send(copy.key, 2, there.member, None))
        assert there.arrived.get(timeout=PATIENCE_S) == copy
    assert there.load(copy) == {"a": noise(3_000_000)}
    assert sum(path.stat().st_size for path in there.segments()) < 4_000_000
    assert here.call(v.Send(key(1), 2, there.member, None)).cause is v.Cause.DAMAGED


def test_older_generations_are_refused_also_after_a_restart(lab):
    here, there = lab.node(), lab.node()
    blobs = here.blobs(a=b"late")
    there.keep(generation=2, attempt=1)
    for _ in range(2):
        assert here.call(v.Send(key(0), 1, there.member, blobs)).cause is v.Cause.FENCED
        assert there.call(v.Write(key(0), there.blobs(a=b"late"))).cause is v.Cause.FENCED
        assert there.survey(2) == (set(), False)
        there.restart()
    here.do(v.Send(key(0, generation=3), 3, there.member, blobs))
    assert there.call(v.SurveyCopies(RUN, 1)).cause is v.Cause.FENCED


def test_a_survey_waits_for_a_write_that_passed_the_fence(lab):
    node = lab.node(faulty=True)
    node.keep()
    node.fault("stall-segment").touch()
    blobs = node.blobs(a=b"accepted")
    write = node.ask(v.Write(key(0), blobs))
    until(node.fault("stalled").exists)
    node.keep(generation=2, attempt=1)
    survey = node.ask(v.SurveyCopies(RUN, 2))
    with pytest.raises(TimeoutError):
        survey.result(0.3)
    assert not write.done()
    node.fault("stall-segment").unlink()
    assert write.result(PATIENCE_S) == v.Done()
    assert survey.result(PATIENCE_S).copies == [copy_of(key(0), blobs)]


def test_a_copy_that_is_fenced_on_its_way_never_appears(lab):
    here, there = lab.node(), lab.node(faulty=True)
    there.fault("slow").touch()
    send = here.ask(v.Send(key(0), 1, there.member, here.blobs(a=noise(2_000_000))))
    until(there.fault("stalled").exists)
    there.keep(generation=2, attempt=1)
    assert there.survey(2) == (set(), False)
    there.fault("slow").unlink()
    assert send.result(PATIENCE_S).cause is v.Cause.FENCED
    assert there.arrived.empty()
    assert there.restart().survey(2) == (set(), False)


def test_nothing_is_deleted_before_the_record_is_on_disk(lab):
    node = lab.node(faulty=True)
    node.keep()
    copy = node.write(key(0), a=b"needed")
    node.fault("stall-record").touch()
    keeping = node.ask(v.KeepRecord(record(5)))
    until(node.fault("stalled").exists)
    later = node.write(key(7), a=b"later")
    assert node.load(copy) == {"a": b"needed"}
    node.fault("stall-record").unlink()
    assert keeping.result(PATIENCE_S) == v.Done()
    assert node.survey() == ({later}, False)


def test_a_recovery_keeps_adopted_steps_and_drops_the_abandoned_attempt(lab):
    here, there = lab.node(), lab.node()
    copies = [there.write(key(step), a=noise(9, step)) for step in range(3)]
    there.keep(generation=2, attempt=1)
    assert there.survey(2) == (set(copies), False)
    there.keep(generation=2, saved=0, live=(SavedStep(0, 1, b""),))
    assert there.survey(2) == ({copies[0]}, False)
    here.do(v.Send(key(2), 2, there.member, here.blobs(a=b"obsolete")))
    assert there.arrived.empty()
    assert there.restart().survey(2) == ({copies[0]}, False)


def test_a_reused_file_brings_back_no_old_copy(lab):
    node = lab.node()
    for partition in range(8):
        node.write(key(0, partition), a=noise(100, partition))
    (path,) = node.segments()
    node.keep(0)
    until(lambda: RUN.encode() not in path.read_bytes()[:512])
    copy = node.write(key(2), a=noise(100))
    assert node.segments() == [path]
    node.kill()
    for side in (node.folder / "records").iterdir():  # Now nothing says that step 0 is obsolete.
        side.unlink()
    node.start().keep()
    assert node.survey() == ({copy}, False)


def test_files_and_descriptors_do_not_grow_with_the_steps(lab):
    here, there = lab.node(), lab.node()
    blobs = here.blobs(a=noise(1000))
    for step in range(300):
        names = [key(step, p, kind=kind) for p in range(4) for kind in (Kind.PIECE, Kind.CARRY)]
        sends = [v.Send(name, 1, there.member, blobs) for name in names]
        here.do(*(v.Write(name, blobs) for name in names), *sends)
        for node in (here, there):
            node.keep(step - 1)
    for node in (here, there):
        assert len(node.segments()) <= 16
        assert psutil.Process(node.process.pid).num_fds() <= 24


def test_a_deleted_run_leaves_only_a_tombstone(lab):
    here, there = lab.node(), lab.node()
    there.write(key(0), a=b"x")
    there.write_result(0)
    there.do(v.Append(RUN, "costs", b"line\n"))
    there.keep(phase=Phase.DELETED)
    there.do(v.Append(RUN, "costs", b"line\n"))
    assert there.restart().opened.records[0].phase is Phase.DELETED
    send = v.Send(key(0, generation=9), 9, there.member, here.blobs(a=b"x"))
    assert here.call(send).cause is v.Cause.FENCED
    assert not list((there.folder / "runs").iterdir())


def test_one_folder_serves_one_vault(lab):
    first = lab.node("twin")
    second = lab.node("twin", start=False)
    second.launch(stderr=subprocess.PIPE, text=True)
    assert "another node is using the data folder" in second.process.communicate()[1]
    assert second.process.returncode == 1
    first.channel.socket.shutdown(socket.SHUT_RDWR)
    assert first.process.wait(PATIENCE_S) == os.EX_OK
    second.start().keep()


def test_it_imports_nothing_heavy():
    code = "import sys, lockstep.vault.__main__; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert not {"numpy", "pickle", "asyncio", "cryptography"} & set(modules)


def test_copies_wait_for_the_rest_of_their_step_but_not_for_ever(lab):
    here, there = lab.node(), lab.node()
    plan = Plan(layouts=(Layout(0, (here.name,), pack_indices([0, 0, 0]), (there.name,)),))
    here.keep(plan=plan)
    blobs = here.blobs(a=b"x")
    here.do(v.Write(key(0), blobs), v.Send(key(0), 1, there.member, blobs))
    here.do(*(v.Write(key(0, partition), blobs) for partition in (1, 2)))
    there.kill()
    held = here.ask(v.Send(key(1), 1, there.member, blobs))
    here.keep(generation=2, attempt=1, plan=plan)
    assert held.result(PATIENCE_S).cause is v.Cause.FENCED
    assert len(here.survey(2)[0]) == 3


def test_large_copies_get_files_of_their_own_which_are_reused(lab):
    here, there = lab.node(), lab.node()
    sizes = [33 << 20, 40 << 20, 100, 20 << 20]
    pieces = [here.blobs(a=noise(1 << 20, n) * (n >> 20) + noise(n % (1 << 20))) for n in sizes]
    for step in range(3):
        for index, blobs in enumerate(pieces[:: (-1) ** step]):
            here.do(v.Send(key(step, index), 1, there.member, blobs))
        copies = {copy_of(key(step, i), b) for i, b in enumerate(pieces[:: (-1) ** step])}
        there.keep(step - 1)
        assert there.restart().survey() == (copies, False)
        assert sum(path.stat().st_size for path in there.segments()) < 2.1 * sum(sizes)
    assert len(there.segments()) == 6


def test_a_small_copy_that_replaces_a_large_one_still_counts_after_a_restart(lab):
    node = lab.node()
    node.keep()
    other = node.write(key(0, 1), a=b"opens a shared file")
    node.write(key(0), a=bytes(33 << 20))
    small = node.write(key(0), a=b"small")
    assert node.restart().survey() == ({other, small}, False)
