"""The checkers can fail: each story passes as it is, and is caught with one safeguard off."""

import pytest
from msgspec import structs

from lockstep.controller.core.commit import Steps
from lockstep.controller.core.consensus.election import Election
from lockstep.node.core.fencing import Follower
from lockstep.protocol.record import Key, Kind, RunRecord
from lockstep.vault import rules
from tests.simulation import faults
from tests.simulation.disk import Disk
from tests.simulation.file_system import File, FileSystem
from tests.simulation.stories import RUN, Story
from tests.simulation.verdict import judge


def no_fencing(patch):
    patch.setattr(Follower, "accepts", lambda *_: True)
    patch.setattr(Election, "may_grant", lambda *_: True)


def a_frozen_leader_wakes():
    story = Story().reach(2)
    story.begin(faults.pause_leader, 3.5)
    return story


def no_second_fsync(patch):
    """The drive calls its pieces synced, and has them only in a cache of its own."""

    def lose_power(disk, random, real=Disk.lose_power):
        disk.erase(list(disk.files))
        real(disk, random)

    patch.setattr(Disk, "lose_power", lose_power)


def one_holder_loses_power_and_the_other_its_disk():
    story = Story().reach(4)
    owner, partner = story.holders(3)
    story.begin(faults.lose_power, 1, partner)
    story.begin(faults.empty_disk, 1, owner)
    return story


def no_lag_credit(patch):
    patch.setattr(RunRecord, "may_copy", lambda *_: True)


def the_analysis_is_slow():
    return Story()


def no_order_check(patch):
    """Keepers show any result that they hold, published in its turn or not."""

    def any_result(kept, step):
        return kept and Key(kept.id, step, Kind.RESULT, 0, kept.attempt)

    patch.setattr(rules, "result_key", any_result)


def no_chain_check(patch):
    """The leader takes each result for the next one, whatever it was made from."""

    def publish_next(steps, record, real=Steps.publish_next):
        step = record.published + 1
        if step <= record.saved and (receipt := steps._receipts.get(step)):
            digest = next(each.digest for each in record.live if each.step == step)
            steps._receipts[step] = structs.replace(receipt, snapshot=digest, previous=record.chain)
        return real(steps, record)

    patch.setattr(Steps, "publish_next", publish_next)


def the_leader_dies_with_results_stored():
    story = Story().reach(2)
    story.begin(faults.kill_controllers, 5)
    return story


def a_node_analyses_a_stale_piece():
    story = Story().reach(2)
    attempt = story.hosts[1].agent.node.runs[RUN].attempt
    analyse, stale = attempt._analyse, {}
    attempt._analyse = lambda step, at, piece: analyse(step, at, stale.setdefault(at, piece))
    return story


CASES = [
    ("P4", no_fencing, a_frozen_leader_wakes),
    ("P1", no_second_fsync, one_holder_loses_power_and_the_other_its_disk),
    ("P3", no_lag_credit, the_analysis_is_slow),
    ("P2", no_order_check, the_leader_dies_with_results_stored),
    ("P1", no_chain_check, a_node_analyses_a_stale_piece),
]


@pytest.mark.parametrize(("promise", "switch_off", "tell"), CASES)
def test_a_missing_safeguard_is_caught(promise, switch_off, tell, monkeypatch):
    assert judge(tell()) == []
    switch_off(monkeypatch)
    assert promise in {problem[:2] for problem in judge(tell())}


@pytest.mark.parametrize(
    ("kind", "where"),
    [(File, ".segment"), (FileSystem, "/pieces"), (FileSystem, "/results"), (FileSystem, "/runs")],
)
def test_a_vault_that_skips_an_fsync_is_caught_without_any_fault(kind, where, monkeypatch):
    def sync(self, *path, real=kind.sync, **options):
        if not str(path[0] if path else self.name).endswith(where):
            real(self, *path, **options)

    monkeypatch.setattr(kind, "sync", sync)
    with pytest.raises(AssertionError, match=r"with one copy|before its step was saved"):
        Story().reach(1)
