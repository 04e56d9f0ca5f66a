"""The reader of results, against stores that misbehave on cue."""

import itertools
import time
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from lockstep import LockstepError
from lockstep.client import feed
from lockstep.net.vault_client import Unavailable
from lockstep.protocol.bulk import Alive
from lockstep.protocol.client import RunStatus
from lockstep.protocol.record import Key, Kind, Member, Phase, RunRecord, RunSpec
from lockstep.protocol.result import Result, hash_of, pack

STEPS = 600
STORE = Member("a", "", 0, "", 0, 0)
KEY = Key("r", 0, Kind.RESULT, 0, 0)


def trajectory(line):
    packed = []
    for step in range(STEPS):
        packed.append(pack(Result(step, b"", hash_of(packed[-1]) if step else b"", line, {})))
    return packed


TRUE, OTHER = trajectory(b"true"), trajectory(b"other")


def fails(error):
    raise error
    yield


def read(monkeypatch, stores, step=0, chain=None, on_visit=lambda name, timeout_s: None):
    class Vault:
        def __init__(self, credential, member, timeout_s):
            on_visit(member.name, timeout_s)
            self.follow_copies = lambda run, step: (
                each if isinstance(each, Alive) else (KEY, each)
                for each in stores[member.name](step)
            )

        def __enter__(self):
            return self

        def __exit__(self, *_):
            pass

    monkeypatch.setattr(feed, "VaultClient", Vault)
    spec = RunSpec(name="r", bundle=b"", partitions=1, steps=STEPS)
    ended = {"phase": Phase.FINISHED, "published": STEPS - 1, "chain": hash_of(TRUE[-1])}
    record = RunRecord(id="r", user="u", submitted_at=0, spec=spec, **ended)
    status = RunStatus(record, 0, 0, (0, 0), "", [Member(name, "", 0, "", 0, 0) for name in stores])
    leader = SimpleNamespace(access=SimpleNamespace(credential=None), watch=lambda run: [status])
    with feed.Feed(leader, status, step, chain) as source:
        return [pack(result) for batch in source.batches(follow=True) for result, _ in batch]


@pytest.mark.parametrize(
    "then",
    [
        lambda: fails(ConnectionResetError()),
        lambda: fails(TimeoutError()),
        lambda: fails(Unavailable("lacks it")),
        lambda: (time.sleep(0.01) or Alive(4, Phase.RUNNING) for _ in itertools.count()),
        lambda: TRUE[4:],
        lambda: TRUE[6:],
        lambda: OTHER[5:],
        lambda: [b"garbage"],
    ],
    ids=["dies", "freezes", "lacks", "is behind", "repeats", "skips", "strays", "is damaged"],
)
def test_a_store_that_fails_costs_no_step(monkeypatch, then):
    stores = {"a": lambda step: itertools.chain(TRUE[step:5], then()), "b": lambda s: TRUE[s:]}
    assert read(monkeypatch, stores) == TRUE


def test_a_store_that_was_once_silent_is_left_as_quickly_the_next_time(monkeypatch):
    def falls_silent(step):
        return itertools.chain(TRUE[step : step + 150], fails(TimeoutError()))

    visits, stores = [], dict.fromkeys("ab", falls_silent)
    assert read(monkeypatch, stores, on_visit=lambda *visit: visits.append(visit)) == TRUE
    assert visits[:4] == [(name, visits[0][1]) for name in "abab"]


def test_results_that_do_not_continue_the_readers_own_are_refused(monkeypatch):
    with pytest.raises(LockstepError, match="step 5 does not follow"):
        read(monkeypatch, {"a": lambda step: TRUE[step:]}, 5, hash_of(OTHER[4]))


def test_a_result_that_no_store_has_is_named(monkeypatch):
    monkeypatch.setattr(feed, "PATIENCE_S", 0.2)
    with pytest.raises(LockstepError, match=r"result of step 0 \(node a lacks it"):
        read(monkeypatch, {"a": lambda step: fails(Unavailable("node a lacks it"))})


@pytest.mark.parametrize("settles", [True, False])
def test_a_read_does_not_end_while_the_record_may_lack_results(monkeypatch, settles):
    def status(published, incomplete):
        spec = RunSpec(name="r", bundle=b"", partitions=1, steps=STEPS)
        now = {"phase": Phase.RECOVERING, "published": published, "chain": hash_of(TRUE[published])}
        record = RunRecord(id="r", user="u", submitted_at=0, spec=spec, **now)
        return RunStatus(record, 0, 0, (0, 0), "", [STORE], incomplete=incomplete)

    def read_from(source, store, timeout_s):
        for packed in TRUE[source._step : source.status.record.published + 1]:
            source._accept(store, KEY, packed)

    def watch(run):
        return [status(5, "") if settles and len(seen) == 3 else first]

    monkeypatch.setattr(feed.Feed, "_read_from", read_from)
    monkeypatch.setattr(feed, "PATIENCE_S", 120 if settles else 0.2)
    first, seen = status(2, "the disks are being searched"), []
    outcome = nullcontext() if settles else pytest.raises(LockstepError, match="being searched")
    with outcome, feed.Feed(SimpleNamespace(watch=watch), first, 0, None) as source:
        for batch in source.batches(follow=False):
            seen += batch
    assert len(seen) == (6 if settles else 3)


def test_a_slow_download_after_a_brief_outage_is_not_given_up(monkeypatch):
    def store(step):
        if next(visits) == 0:
            raise ConnectionResetError
        time.sleep(5 * feed.TICK_S)
        yield from TRUE[step:]

    visits = itertools.count()
    monkeypatch.setattr(feed, "PATIENCE_S", feed.TICK_S)
    assert read(monkeypatch, {"a": store}) == TRUE
