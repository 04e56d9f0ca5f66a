"""Three real members, frozen, killed, wiped and filled."""

import asyncio
import os
import shutil

import psutil
import pytest

from lockstep.ledger.interface import Unavailable
from tests.cluster.rig import free_ports
from tests.folders import in_memory
from tests.ledger.rig import Etcd, patiently, statuses
from tests.waiting import eventually


@pytest.fixture
def etcd(tmp_path, etcd_program):
    with Etcd(tmp_path, 3, etcd_program) as members:
        yield members


def using(etcd, scenario):
    async def main():
        async with etcd.open() as ledger:
            await statuses(ledger)
            await patiently(ledger.swap, {}, {"kept": b"1"})
            await scenario(ledger)

    asyncio.run(main())


def freeze(process):
    """A signal takes a moment, in which the other threads could still serve a request."""
    process.suspend()
    threads = [psutil.Process(thread.id) for thread in process.threads()]
    eventually(lambda: all(thread.status() == psutil.STATUS_STOPPED for thread in threads))


async def identities(ledger):
    return [status["header"]["member_id"] for status in await statuses(ledger)]


@pytest.mark.parametrize("leads", [False, True])
def test_a_frozen_member_is_left_and_no_swap_is_sent_twice(etcd, leads):
    async def scenario(ledger):
        roles = [each["leader"] == each["header"]["member_id"] for each in await statuses(ledger)]
        number = roles.index(leads)
        ledger.gateway.endpoint = etcd.endpoints[number]
        freeze(etcd.process(number))
        with pytest.raises(Unavailable):
            await ledger.swap({}, {"once": b"1"})
        assert await patiently(ledger.read, "") == {"kept": b"1"}
        assert ledger.gateway.endpoint != etcd.endpoints[number]
        assert await patiently(ledger.swap, {"kept": b"1"}, {"after": b"1"})

    using(etcd, scenario)


def test_a_member_without_a_majority_answers_nothing(etcd):
    async def scenario(ledger):
        etcd.stop(1, 2)
        with pytest.raises(Unavailable):
            await ledger.swap({"kept": b"1"}, {})

    using(etcd, scenario)


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
def test_a_member_comes_back_as_a_new_one(etcd, disk):
    async def scenario(ledger):
        before = await identities(ledger)
        shutil.copytree(etcd.data(0), etcd.folder / "old")
        assert await patiently(ledger.swap, {}, {"later": b"2"})
        etcd.stop(0)
        shutil.rmtree(etcd.data(0))
        if disk != "empty":
            (etcd.folder / "old").rename(etcd.data(0))
        if disk == "damaged":
            (etcd.data(0) / "raft/member/snap/db").write_bytes(b"junk" * 4096)
        electing = [etcd.process(1), etcd.process(2)]
        for process in electing:
            freeze(process)
        etcd.start(0)
        await asyncio.sleep(3)
        for process in electing:
            process.resume()
        after = await identities(ledger)
        assert after[0] != before[0] and after[1:] == before[1:]
        etcd.stop(1)  # Now it is needed for a majority.
        assert await patiently(ledger.read, "") == {"kept": b"1", "later": b"2"}

    using(etcd, scenario)


def test_an_empty_member_waits_for_a_majority_that_remembers(etcd):
    async def scenario(ledger):
        etcd.stop(0, 1)
        shutil.rmtree(etcd.data(0))
        etcd.start(0)
        for _ in range(2):
            with pytest.raises(Unavailable):
                await ledger.read("")
        etcd.start(1)
        await statuses(ledger)
        assert await patiently(ledger.read, "") == {"kept": b"1"}

    using(etcd, scenario)


@pytest.mark.parametrize("disk", ["empty", "damaged", "of another etcd"])
def test_two_members_serve_without_the_third_whatever_their_disks(etcd, disk):
    async def scenario(ledger):
        before = await statuses(ledger)  # Each member has then applied the write.
        etcd.stop(0, 2)
        if disk == "empty":
            shutil.rmtree(etcd.data(2))
        elif disk == "damaged":
            (etcd.data(2) / "raft/member/snap/db").write_bytes(b"junk" * 4096)
        else:
            (etcd.data(2) / "token").write_text("another")
            shutil.rmtree(etcd.data(2) / "raft")
            shutil.copytree(etcd.folder / "other/member-2/raft", etcd.data(2) / "raft")
        etcd.start(2)
        assert await patiently(ledger.swap, {}, {"after": b"1"})
        etcd.start(0)
        [cluster] = {each["header"]["cluster_id"] for each in await statuses(ledger)}
        assert cluster != before[0]["header"]["cluster_id"]  # So it hears no former member.
        assert await patiently(ledger.read, "") == {"kept": b"1", "after": b"1"}
        etcd.stop(1)  # The one that kept the data is not needed any more.
        assert await patiently(ledger.read, "") == {"kept": b"1", "after": b"1"}

    if disk == "of another etcd":
        with Etcd(etcd.folder / "other", 3, etcd.program) as other:
            using(other, statuses)
    using(etcd, scenario)


def test_a_member_that_was_left_out_returns_when_one_of_the_other_two_has_gone(etcd):
    async def scenario(ledger):
        await statuses(ledger)
        etcd.stop(0, 2)
        shutil.rmtree(etcd.data(2))
        etcd.start(2)
        assert await patiently(ledger.swap, {}, {"after": b"1"})
        ledger.gateway.endpoint = etcd.endpoints[1]
        await patiently(ledger.read, "")  # That member has then applied the write.
        etcd.stop(2)
        etcd.start(0)
        assert await patiently(ledger.read, "") == {"kept": b"1", "after": b"1"}

    using(etcd, scenario)


def test_a_member_that_is_slow_to_start_is_left_to_it(etcd):
    slow = etcd.folder / "slow-etcd"
    slow.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] || for _ in $(seq 40); do\n'
        f"mkdir -p {etcd.data(2)}/raft; touch {etcd.data(2)}/raft/busy.tmp; sleep 0.5; done\n"
        f'exec {etcd.program} "$@"\n'
    )
    slow.chmod(0o755)

    async def scenario(ledger):
        etcd.stop(2)
        etcd.program = slow
        etcd.start(2)
        await statuses(ledger)
        assert await patiently(ledger.read, "") == {"kept": b"1"}

    using(etcd, scenario)


def test_a_large_ledger_is_read_in_small_answers(tmp_path, etcd_program):
    """Each answer has three seconds, however large the ledger is."""
    plans = {f"plans/{number}": os.urandom(20_000) for number in range(200)}

    async def scenario(ledger):
        async def post(*arguments):
            answers.append(await plain(*arguments))
            return answers[-1]

        for key, plan in plans.items():
            await patiently(ledger.swap, {}, {key: plan})
        answers, plain, ledger.gateway.post = [], ledger.gateway.post, post
        assert await patiently(ledger.read, "plans/") == plans
        assert max(len(answer.get("kvs", ())) for answer in answers) <= 32

    with Etcd(tmp_path, 1, etcd_program) as etcd:
        using(etcd, scenario)


def test_all_members_restart_from_their_disks(etcd):
    async def scenario(ledger):
        for process in [etcd.process(number) for number in range(3)]:
            process.kill()
        await statuses(ledger)
        assert await patiently(ledger.read, "") == {"kept": b"1"}

    using(etcd, scenario)


def test_two_wiped_members_found_a_ledger_that_the_third_joins(etcd):
    async def scenario(ledger):
        etcd.stop(1, 2)
        for number in (1, 2):
            shutil.rmtree(etcd.data(number))
        etcd.start(1, 2)
        assert len({each["header"]["cluster_id"] for each in await statuses(ledger)}) == 1
        ledger.gateway.endpoint = etcd.endpoints[0]
        assert await patiently(ledger.read, "") == {}

    using(etcd, scenario)


def test_a_full_ledger_mends_itself(tmp_path, etcd_program):
    small = tmp_path / "small-etcd"
    small.write_text(f'#!/bin/sh\nexec {etcd_program} --quota-backend-bytes=4000000 "$@"\n')
    small.chmod(0o755)

    async def scenario(ledger):
        with pytest.raises(Unavailable, match="space exceeded"):
            for _ in range(1000):
                await ledger.swap({}, {"record": os.urandom(100_000)})
        assert await patiently(ledger.swap, {"kept": b"1"}, {"record": b"small"})
        assert int((await statuses(ledger))[0]["dbSize"]) < 1_000_000

    with in_memory() as folder, Etcd(folder, 1, small) as etcd:
        using(etcd, scenario)


def test_upkeep_drops_history_and_namespaces_are_apart(etcd_program):
    async def scenario(ledger):
        await ledger.swap({}, {"kept": b"2"})
        await ledger.tidy()
        await ledger.tidy()
        with pytest.raises(Unavailable, match="compacted"):
            await ledger.gateway.post(etcd.endpoints[0], "kv/range", {"key": "YQ==", "revision": 2})
        pem = etcd.credential.path
        async with etcd.open(f"/other?ca={pem}&cert={pem}&key={pem}") as other:
            assert await other.read("") == {}
        assert await ledger.read("") == {"kept": b"2"}

    with in_memory() as folder, Etcd(folder, 1, etcd_program) as etcd:
        using(etcd, scenario)


@pytest.mark.parametrize("moved", [[2], [0, 1, 2]], ids=["one", "all"])
def test_members_start_again_on_other_addresses(etcd, moved):
    using(etcd, statuses)
    etcd.stop(0, 1, 2)
    first = free_ports(9)
    for number in moved:
        etcd.endpoints[number] = f"127.0.0.1:{first + 3 * number}"
    etcd.url = f"etcd://{','.join(etcd.endpoints)}"
    etcd.start(0, 1, 2)

    async def main():
        async with etcd.open() as ledger:
            await statuses(ledger)
            listed = await patiently(ledger.gateway.call, "cluster/member/list", {}, True)
            return len(listed["members"]), await patiently(ledger.read, "")

    assert asyncio.run(main()) == (3, {"kept": b"1"} if len(moved) == 1 else {})


def test_a_member_has_no_vote_until_it_has_caught_up(etcd):
    held, gate = etcd.folder / "held-etcd", etcd.folder / "gate"
    held.write_text(
        f'#!/bin/sh\n[ "$1" = --version ] || until [ -e {gate} ]; do sleep 0.1; done\n'
        f'exec {etcd.program} "$@"\n'
    )
    held.chmod(0o755)

    async def scenario(ledger):
        async def newcomers():
            listed = await patiently(ledger.gateway.call, "cluster/member/list", {}, True)
            return [each for each in listed["members"] if each["ID"] not in before]

        before = await identities(ledger)
        etcd.stop(2)
        etcd.program = held
        etcd.start(2)
        while not (added := await newcomers()):
            await asyncio.sleep(0.05)
        assert [each.get("isLearner") for each in added] == [True]
        gate.touch()
        await statuses(ledger)
        assert [each.get("isLearner") for each in await newcomers()] == [None]

    using(etcd, scenario)
