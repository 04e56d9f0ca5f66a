"""What a large run asks of the leader must cost neither its lease nor large commits."""

import asyncio
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec import msgpack

from lockstep import service
from lockstep.controller import lease
from lockstep.controller.core.consensus.election import (
    RENEW_EVERY_S,
    TURN_MAX_S,
    VACANT_KEY,
    Election,
)
from lockstep.controller.core.runs.stored import PLANS_PREFIX, RUNS_PREFIX, read_record
from lockstep.ledger.sqlite import SqliteLedger
from lockstep.node.core.scheduling import chores
from tests.folders import in_memory
from tests.simulation import faults
from tests.simulation.stories import RUN, Story


def elected(now):
    """A leader, and the keys that it has written."""
    out = []
    election = Election("leader", map(str, itertools.count()).__next__, out)
    election.tick(now)
    out.pop().then({VACANT_KEY: b"1"}, now)
    swap = out.pop()
    swap.then(True, now)
    return election, swap.put


def test_the_lease_is_renewed_during_a_long_turn():
    def connect():
        return SqliteLedger(folder / "ledger")

    async def leases_seen():
        ledger, seen, deadline = connect(), set(), time.monotonic() + TURN_MAX_S
        while len(seen) < 3 and time.monotonic() < deadline:
            seen.add((await ledger.read(""))["lead/lease"])
            await asyncio.sleep(RENEW_EVERY_S / 4)
        await ledger.close()
        return seen

    async def lead(pool):
        ledger = connect()
        await ledger.swap({}, {})
        election, keys = elected(time.monotonic())
        await ledger.swap({}, keys)
        await ledger.close()
        keeping = asyncio.create_task(lease.keep(election, connect, lambda: None))
        await asyncio.sleep(0)
        seen = pool.submit(asyncio.run, leases_seen()).result()  # The loop does not turn meanwhile.
        keeping.cancel()
        return seen

    with in_memory() as folder, ThreadPoolExecutor(1) as pool:
        assert len(asyncio.run(lead(pool))) == 3


def test_a_leader_that_is_stuck_lets_its_lease_run_out():
    election, _ = elected(0)
    assert election.renewal(TURN_MAX_S - 1)
    assert not election.renewal(TURN_MAX_S + 1)
    election.tick(TURN_MAX_S + 2)
    assert election.renewal(TURN_MAX_S + 2)


def test_a_long_turn_is_logged(caplog):
    async def turn():
        ticks = service.ticks(0)
        await anext(ticks)
        began = time.thread_time()
        while time.thread_time() < began + 0.25:
            pass
        await anext(ticks)
        await anext(ticks)

    with caplog.at_level("INFO", service.log.name):
        asyncio.run(turn())
    assert caplog.text.count("a long turn") == 1


def test_the_size_of_a_commit_does_not_depend_on_the_partitions():
    def commit_bytes(partitions):
        story = Story(nodes=4, partitions=partitions).reach(1)
        sizes, call = [], story.ledger.call

        def spy(caller, effect):
            if RUNS_PREFIX + RUN in getattr(effect, "put", ()):
                sizes.append(len(msgpack.encode([effect.expect, effect.put])))
            call(caller, effect)

        story.ledger.call = spy
        story.reach(4)
        assert read_record(story.ledger.keys, RUN).plan.layouts[0].owner(partitions - 1)
        return sorted(sizes)[len(sizes) // 2]

    assert commit_bytes(128) == pytest.approx(commit_bytes(4), abs=100)


def test_a_record_of_an_earlier_format_has_its_plan_inside():
    story = Story().reach(3)
    story.begin(faults.kill_controllers, 1)
    story.wait(0.5)
    keys = story.ledger.keys
    fields = msgpack.decode(keys[RUNS_PREFIX + RUN])
    fields |= {"format": 3, "plan": msgpack.decode(keys.pop(PLANS_PREFIX + RUN))}
    keys[RUNS_PREFIX + RUN] = msgpack.encode(fields)
    story.finish()
    assert not story.record.totals.recoveries
    assert PLANS_PREFIX + RUN in story.ledger.keys


def test_an_agent_works_through_its_partitions_over_several_turns(monkeypatch):
    monkeypatch.setattr(chores, "CALLS_MAX", 2)
    story = Story(nodes=3, partitions=24, steps=12).reach(3)
    story.begin(faults.kill_node, 1, story.hosts[0])
    story.finish()


def test_chores_keep_their_order_and_ask_for_another_turn():
    out, done, count = [], [], 2 * chores.CALLS_MAX
    waiting = chores.Chores(lambda: out.append("again"))
    waiting.add(done.append, zip(range(count)))
    waiting.add(done.append, [(count,)])
    assert len(done) == chores.CALLS_MAX
    while out:
        out.clear()
        waiting.do_some()
    assert done == [*range(count + 1)]
    assert not waiting
