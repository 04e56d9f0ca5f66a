"""Damage, failed fsyncs, power loss and full disks."""

import contextlib
import itertools
import os
import random
import subprocess
from concurrent.futures import wait
from pathlib import Path

import pytest

from lockstep.board import bytes_of
from lockstep.net.vault_client import Unavailable
from lockstep.protocol import vault as v
from lockstep.protocol.control import Fatal
from lockstep.protocol.record import Homes, Kind, Phase, Plan, Term
from lockstep.protocol.result import Kept, receipt_of
from tests.vault.harness import (
    BUNDLE,
    BUNDLE_DIGEST,
    PATIENCE_S,
    RUN,
    copy_of,
    flip,
    key,
    noise,
    packed_result,
    record,
    until,
)

MB = 1 << 20


@pytest.mark.parametrize("finder", ["load", "send", "survey"])
def test_a_corrupted_copy_is_reported_until_it_is_replaced(lab, finder):
    here, there = lab.node(), lab.node()
    here.keep()
    bad, good = (here.write(key(0, p), a=noise(5000, p)) for p in range(2))
    flip(here.folder, noise(5000, 0)[100:130])
    if finder != "survey":
        send = v.Send(bad.key, 1, there.member, None)
        assert (here.load(bad) if finder == "load" else here.call(send)).cause is v.Cause.DAMAGED
        assert there.arrived.empty()
    assert here.survey() == ({good}, True)
    assert here.restart().survey() == ({good}, True)
    there.do(v.Send(bad.key, 1, here.member, there.blobs(a=noise(5000, 0))))
    assert here.survey() == ({good, bad}, False)
    assert here.restart().survey() == ({good, bad}, False)


@pytest.mark.parametrize("how", ["truncate", "flip"])
@pytest.mark.parametrize("offset", [0, 300, 520, 560, 3000, 5800, 9000])
def test_damage_anywhere_in_a_file_is_reported(lab, how, offset):
    node = lab.node()
    node.keep()
    copies = {node.write(key(0, p), a=noise(5000, p)) for p in range(2)}
    node.kill()
    with node.segments()[0].open("r+b") as file:
        if how == "truncate":
            file.truncate(offset)
        else:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 4]), offset)
    found, damaged = node.start().survey()
    assert damaged
    assert found < copies
    assert all(node.load(copy) == {"a": noise(5000, copy.key.partition)} for copy in found)
    published = itertools.count(0, 20)
    until(lambda: node.keep(next(published)) or node.survey() == (set(), False))


def test_a_file_that_is_ruined_at_the_start_is_told_apart_from_a_bad_copy(lab):
    def survey():
        reply = node.call(v.SurveyCopies(RUN, 1))
        return reply.copies, reply.damaged, reply.unreadable

    node = lab.node()
    node.keep()
    node.write(key(0), a=noise(5000))
    flip(node.folder, noise(5000)[100:130])
    assert survey() == ([], True, False)  # Only this discredits the node as a witness.
    node.kill()
    node.segments()[0].write_bytes(noise(9000, 1))
    node.start()
    assert survey() == ([], False, True)
    node.write(key(1), a=noise(5000, 2))
    flip(node.folder, noise(5000, 2)[100:130])
    assert survey() == ([], True, True)


def test_a_copy_that_does_not_match_its_digest_is_not_acknowledged(lab):
    here, there = lab.node(), lab.node()
    there.keep()
    bad, good = here.blobs(a=noise(100)), here.blobs(a=noise(100, 1))
    bytes_of(bad["a"])[0] ^= 1
    sends = [here.ask(v.Send(key(0, p), 1, there.member, b)) for p, b in enumerate((bad, good))]
    assert sends[0].result(PATIENCE_S).cause is v.Cause.ALTERED
    assert sends[1].result(PATIENCE_S) == v.Done()
    assert there.restart().survey() == ({copy_of(key(0, 1), good)}, False)


def test_a_large_result_begins_to_arrive_before_the_disk_has_read_it_all(lab):
    node = lab.node(faulty=True)
    node.keep()
    copy = node.write_result(0, nbytes=20 * MB)
    node.keep(0, nodes=[node])
    node.fault("sluggish").touch()
    with node.client() as client:
        manifest, chunks = next(client.open_copies([copy.key]))
        first = next(chunks)
        node.fault("sluggish").unlink()
        assert sum(map(len, manifest.checked([first, *chunks]))) == manifest.nbytes
        flip(node.folder, noise(20 * MB)[-30:])
        with pytest.raises((OSError, Unavailable)):
            client.result(RUN, 0)
    with node.client() as client, pytest.raises(Unavailable, match="no good copy"):
        client.result(RUN, 0)


def test_a_second_copy_is_acknowledged_only_after_its_fsync(lab):
    here, there = lab.node(), lab.node(faulty=True)
    there.fault("stall-segment").touch()
    send = here.ask(v.Send(key(0), 1, there.member, here.blobs(a=b"x")))
    until(there.fault("stalled").exists)
    with pytest.raises(TimeoutError):
        send.result(0.3)
    assert there.arrived.empty()
    there.fault("stall-segment").unlink()
    assert send.result(PATIENCE_S) == v.Done()


def test_a_check_ends_only_after_the_writes_that_began_before_it(lab):
    node = lab.node(faulty=True)
    node.fault("stall-segment").touch()
    node.ask(v.Write(key(0), node.blobs(a=b"x")))
    until(node.fault("stalled").exists)
    check = node.ask(v.Check())
    assert not wait([check], 0.3).done
    node.fault("stall-segment").unlink()
    assert check.result(PATIENCE_S) == v.Done()


def test_a_failed_fsync_is_never_taken_for_a_good_one(lab):
    node = lab.node(faulty=True)
    node.keep()
    first = node.write(key(0, 0), a=b"first")
    node.fault("fail-segment").touch()
    assert node.call(v.Write(key(0, 1), node.blobs(a=b"lost"))).cause is v.Cause.DAMAGED
    third = node.write(key(0, 2), a=b"third")
    assert len(node.segments()) == 2
    assert node.restart().survey() == ({first, third}, False)

    node.fault("fail-record").touch()
    assert node.call(v.KeepRecord(record(9))).cause is v.Cause.DAMAGED
    assert node.load(first) == {"a": b"first"}


@pytest.mark.parametrize("side", "01")
def test_damage_to_one_file_takes_back_neither_fence_nor_term(lab, side):
    node = lab.node()
    for number in (1, 2):
        node.do(v.KeepTerm(Term(epoch=number)), v.KeepRecord(record(generation=number)))
    node.kill()
    for path in node.folder.rglob(f"*.{side}"):
        os.truncate(path, 30)
    assert (node.start().opened.term.epoch, node.opened.records[0].generation) == (2, 2)


def cut_power(node, rng):
    """Each sector that changed since its file's last fsync may or may not reach the disk."""
    node.kill()
    for path in [*node.segments(), *(node.folder / "records").iterdir()]:
        shadow = node.fault("synced") / f"{path.parent.name}-{path.name}"
        new = path.read_bytes()
        old = shadow.read_bytes() if shadow.exists() else new[:512] * (path.suffix == ".segment")
        size = rng.choice((len(old), len(new)))
        versions = old.ljust(size, b"\0"), new.ljust(size, b"\0")
        odds = rng.choice((0, 0.5, 0.98))
        sectors = (versions[rng.random() < odds][at : at + 512] for at in range(0, size, 512))
        path.write_bytes(b"".join(sectors)[:size])
        shadow.write_bytes(path.read_bytes())


@pytest.mark.parametrize("seed", range(3))
def test_power_loss_spares_what_was_acknowledged_and_is_not_taken_for_damage(lab, seed):
    rng = random.Random(seed)
    node = lab.node(faulty=True)
    node.fault("synced").mkdir()
    node.keep()
    acknowledged, offered, step = set(), set(), 0
    for _ in range(6):
        writes, keeps = {}, {}
        for _ in range(rng.randint(1, 3)):
            keeps[step - 3] = node.ask(v.KeepRecord(record(max(step - 3, -1))))
            for partition in range(12):
                blobs = node.blobs(a=rng.randbytes(rng.choice((0, 100, 30_000))))
                copy = copy_of(key(step, partition), blobs)
                writes[copy] = node.ask(v.Write(copy.key, blobs))
            rng.choice(list(writes.values())).result(PATIENCE_S)
            step += 1
        cut_power(node, rng)
        offered.update(writes)
        acknowledged.update(copy for copy, write in writes.items() if write.done())
        (kept,) = node.start().opened.records
        assert all(kept.published >= each for each, keep in keeps.items() if keep.done())
        found, damaged = node.survey()
        assert not damaged
        assert {copy for copy in acknowledged if copy.key.step > kept.released} <= found <= offered
        acknowledged |= found


@pytest.fixture
def cramped(lab):
    """A node with a private file system of 64 MiB, and the path by which others can fill it."""
    folder = lab.folder / "cramped"
    folder.mkdir()
    mount = f'mount -t tmpfs -o size=64m tmpfs "{folder}" && exec "$@"'
    prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, "sh"]
    if subprocess.run([*prefix, "true"], capture_output=True).returncode:
        pytest.skip("needs user namespaces")
    node = lab.node("cramped", prefix=prefix)
    return node, Path(f"/proc/{node.process.pid}/root{folder}")


def test_later_steps_wait_for_space_while_the_oldest_and_other_runs_go_on(lab, cramped):
    node, _ = cramped
    other = lab.node()
    node.keep()
    node.keep(run="run-2")
    blobs = other.blobs(a=noise(12 * MB))
    sends = {s: other.ask(v.Send(key(s), 1, node.member, blobs)) for s in range(1, 6)}
    until(lambda: node.disk.full)
    other.do(v.Send(key(0), 1, node.member, blobs))
    node.write(key(0, kind=Kind.CARRY), a=noise(MB // 2))
    node.write_result(0, nbytes=MB // 2)
    node.write(key(0, run="run-2"), a=noise(MB // 4))
    assert not all(send.done() for send in sends.values())
    for step, send in sends.items():
        node.keep(step - 1, released=step - 2)
        assert send.result(PATIENCE_S) == v.Done()
    until(lambda: not node.disk.full)
    assert node.load(copy_of(key(5), blobs)) == {"a": noise(12 * MB)}


def test_a_disk_that_a_stranger_filled_delays_pieces_and_still_takes_records(cramped):
    node, folder = cramped
    node.keep()
    with pytest.raises(OSError, match="No space"):
        (folder / "stranger").write_bytes(bytes(65 * MB))
    blobs = node.blobs(a=noise(3 * MB))
    write = node.ask(v.Write(key(0), blobs))
    until(lambda: node.disk.full)
    node.keep(run="run-2")
    node.write_result(0)
    node.write(key(0, kind=Kind.CARRY), a=b"state")
    large = node.ask(v.Write(key(1, kind=Kind.RESULT), node.blobs(result=noise(5 * MB))))
    with pytest.raises(TimeoutError):
        large.result(0.5)
    assert not write.done()
    (folder / "stranger").unlink()
    assert write.result(PATIENCE_S) == large.result(PATIENCE_S) == v.Done()
    assert node.load(copy_of(key(0), blobs)) == {"a": noise(3 * MB)}
    until((folder / "ballast").exists)


def test_a_later_step_cannot_take_the_file_that_the_oldest_one_needs(cramped):
    node, _ = cramped
    blobs = node.blobs(a=noise(22 * MB))  # Two steps fit, and three do not.
    node.keep()
    node.do(v.Write(key(0), blobs))
    node.keep(0, released=-1)
    node.do(v.Write(key(1), blobs))
    node.keep(1, released=0)
    later = node.ask(v.Write(key(3), blobs))
    until(lambda: node.disk.full or later.done())
    node.do(v.Write(key(2), blobs))
    node.keep(2, released=1)
    assert later.result(PATIENCE_S) == v.Done()


def test_later_steps_leave_room_for_the_largest_step_so_far(cramped):
    node, _ = cramped
    large, small = (node.blobs(a=noise(nbytes)) for nbytes in (26 * MB, 1000))
    node.keep()
    for step, blobs in enumerate((large, small, small, small)):
        node.do(v.Write(key(step), blobs))
        node.keep(step, released=step - 1)
        until(lambda: len(node.survey()[0]) == 1)
    later = [node.ask(v.Write(key(5, p), node.blobs(a=noise(9 * MB)))) for p in range(2)]
    later += [node.ask(v.Write(key(6, p), node.blobs(a=noise(9 * MB)))) for p in range(2)]
    until(lambda: node.disk.full or all(each.done() for each in later))
    node.do(v.Write(key(4), large))


def test_a_run_whose_results_fill_the_disk_stops_only_itself(cramped):
    node, _ = cramped
    node.keep()
    node.keep(run="run-2")
    blobs = node.blobs(result=noise(MB // 4))
    for step in itertools.count():
        write = node.ask(v.Write(key(step, kind=Kind.RESULT), blobs))
        if not wait([write], 2).done and node.disk.full:
            break
    node.write(key(0, run="run-2"), a=noise(MB // 4))
    node.write(key(0, kind=Kind.RESULT, run="run-2"), result=b"result")
    assert not write.done()


def test_a_check_fails_on_a_disk_that_takes_no_write_but_not_on_a_full_one(lab, cramped):
    check = v.Check(Fatal(RUN, 1, 0, "a task raised"))
    full, folder = cramped
    with pytest.raises(OSError, match="No space"):
        (folder / "stranger").write_bytes(bytes(65 * MB))
    assert full.call(check) == v.Done()
    node = lab.node()
    assert node.call(check) == v.Done()
    node.folder.rename(lab.folder / "gone")
    assert node.call(check).cause is v.Cause.DAMAGED


@pytest.mark.parametrize("phase", [Phase.FINISHED, Phase.QUEUED])
def test_a_ruined_file_of_one_run_counts_against_the_disk_only_while_it_runs(lab, phase):
    """The agent repeats a request that fails as damaged, and serves no run meanwhile."""
    node = lab.node(faulty=True)
    node.keep()
    with node.client() as client:
        client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    node.fault("ruined-output.log").touch()
    assert node.call(v.Unpack(RUN, BUNDLE_DIGEST)).cause is v.Cause.DAMAGED
    node.keep(phase=phase)
    assert node.call(v.Unpack(RUN, BUNDLE_DIGEST)).cause is v.Cause.FENCED


def inside(node, command):
    """Runs a shell command among the mounts of a `cramped` node."""
    enter = ["nsenter", "-t", str(node.process.pid), "-U", "-m", "--preserve-credentials"]
    subprocess.run([*enter, "sh", "-c", command], check=True)


@pytest.mark.parametrize("how", ["read-only", "without inodes"])
@pytest.mark.parametrize("has_journal", [False, True])
def test_a_disk_that_takes_no_new_file_serves_all_that_it_has(cramped, how, has_journal):
    node, folder = cramped
    node.keep()
    piece, result = node.write(key(1), a=noise(5000)), node.write_result(0)
    database = folder / "runs" / RUN / "results" / "results.db"
    files = {path: path.read_bytes() for path in database.parent.glob("results.db*")}
    node.keep(0, phase=Phase.PAUSED)
    until(lambda: not Path(f"{database}-wal").exists())
    for path, data in files.items() if has_journal else ():  # As after a crash.
        path.write_bytes(data)
    if how == "read-only":
        inside(node, f"mount --bind {node.folder} {node.folder}")
        inside(node, f"mount -o remount,bind,ro {node.folder}")
    else:
        inside(node, f"mount -o remount,nr_inodes=100 {node.folder}")
        with pytest.raises(OSError, match="No space"):
            for number in itertools.count():
                (folder / f"stranger-{number}").touch()
    with node.client() as client:
        found = [manifest.copy for k in (piece, result) for manifest, _ in client.copies([k.key])]
    assert found == [piece, result]


@pytest.mark.parametrize("kind", ["piece", "piece at the start", "large result", "program"])
def test_a_vault_that_cannot_read_a_copy_does_not_say_that_it_has_none(lab, kind):
    node = lab.node(faulty=True)
    node.keep(nodes=[node])
    is_piece = kind.startswith("piece")
    copy = node.write(key(1), a=noise(5000)) if is_piece else node.write_result(0, nbytes=2 * MB)
    with node.client() as client:
        client.upload_bundle(RUN, lab.file("bundle.zip", BUNDLE))
    node.keep(0, nodes=[node])
    pattern = "*.segment" if is_piece else "*.zip" if kind == "program" else "large/*"
    [path] = node.folder.rglob(pattern)
    (fault := node.fault(f"bad-{path.stat().st_ino}")).touch()
    if kind in ("piece at the start", "program"):
        node.restart()

    def ask():
        with node.client() as client, contextlib.suppress(Unavailable):
            if kind == "program":
                return b"".join(client.open_bundle(RUN, BUNDLE_DIGEST)) == BUNDLE, False
            return bool([*client.copies([copy.key])]), client.is_unsure
        return False, client.is_unsure

    assert ask() == ask() == (False, True)
    fault.unlink()
    assert ask() == (True, False)


@pytest.mark.parametrize("sides", ["0", "1", "01"])
def test_a_search_gets_no_answer_while_the_seals_cannot_be_read(lab, sides):
    node = lab.node(faulty=True)
    node.keep()
    seals = [Kept(1, receipt_of(packed_result(step))) for step in range(2)]
    for seal in seals:
        node.do(v.KeepSeal(RUN, seal))
    paths = [next(node.folder.rglob(f"seals.{side}")) for side in sides]
    for fault in (faults := [node.fault(f"bad-{path.stat().st_ino}") for path in paths]):
        fault.touch()
    node.restart().keep(generation=2, attempt=1)
    assert node.call(v.SurveyCopies(RUN, 2)).cause is v.Cause.DAMAGED
    for fault in faults:
        fault.unlink()
    assert node.call(v.SurveyCopies(RUN, 2)).seals == seals


def test_a_run_s_files_may_take_all_but_the_reserve(cramped):
    node, _ = cramped
    node.keep()
    blobs = node.blobs(a=noise(2 * MB))
    for step in range(24):  # Beside 4 MiB of reserve, 2 of ballast and up to 6 for the journal.
        node.do(v.Write(key(step, kind=Kind.WRITTEN), blobs))


def test_a_repair_that_fills_the_disk_leaves_its_run_room_to_go_on(cramped):
    node, _ = cramped
    plan = Plan(members=(node.member,), homes=Homes(pairs=((node.name, "other"),)))
    node.keep(1000, plan=plan)
    for nbytes, partition in ((2 * MB, 0), (MB // 8, 1)):
        blobs = node.blobs(a=noise(nbytes))
        for step in itertools.count():
            write = node.ask(v.Write(key(step, partition, kind=Kind.WRITTEN), blobs))
            if not wait([write], 1).done and node.disk.full:
                break
    node.write(key(1001, kind=Kind.WRITTEN), a=noise(MB))


@pytest.mark.xfail(strict=True, reason="the latest seal is in only one of the two files")
def test_a_search_gets_its_answer_if_one_file_of_the_seals_can_be_read(lab):
    node = lab.node(faulty=True)
    node.keep()
    node.do(v.KeepSeal(RUN, seal := Kept(1, receipt_of(packed_result(0)))))
    node.fault(f"bad-{next(node.folder.rglob('seals.?')).stat().st_ino}").touch()
    node.restart().keep(generation=2, attempt=1)
    assert getattr(node.call(v.SurveyCopies(RUN, 2)), "seals", None) == [seal]
