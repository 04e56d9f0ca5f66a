"""Whatever rots in a value, no controller believes it."""

import msgspec
import pytest

from lockstep.controller import checked_ledger
from lockstep.controller.checked_ledger import CheckedLedger, unwrap, wrap
from lockstep.controller.core.consensus.fenced_key import LeaderContext
from lockstep.controller.core.runs.stored import RecordEntry
from lockstep.errors import LockstepError
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.sqlite import set_aside_if_damaged, try_to_put
from lockstep.protocol.record import Phase, Plan, RunRecord, RunSpec, Term
from tests.ledger.test_ledger_contract import place, using

__all__ = ["place"]

OLD, NEW = (msgspec.msgpack.encode({"saved": step}) for step in (15, 16))


def from_empty(place, scenario):
    """The tests share a ledger, in any order."""

    async def afresh(raw):
        await raw.swap({}, dict.fromkeys(await raw.read("")))
        await scenario(raw)

    using(place, afresh)


def commits(*serials):
    """What a leader writes for records with these plans."""
    context = LeaderContext(Term(), [], print, 0.0)
    entry, spec = (
        RecordEntry(context, "a", None),
        RunSpec(name="a", bundle=b"", partitions=1, steps=9),
    )
    first = RunRecord(id="a", user="u", submitted_at=0.0, spec=spec, phase=Phase.RUNNING)
    for revision, serial in enumerate(serials):
        entry.commit(msgspec.structs.replace(first, revision=revision, plan=Plan(serial)), float)
        context.out[-1].then(True, 0.0)
    return [each.put for each in context.out]


def test_every_changed_byte_and_every_cut_is_noticed():
    stored = wrap("runs/a", OLD)
    assert unwrap("runs/a", stored) == OLD and unwrap("runs/b", stored) is None
    assert unwrap("runs/a", bytes(len(stored))) is None
    for at, byte in enumerate(stored):
        assert unwrap("runs/a", stored[:at]) is None
        for other in set(range(256)) - {byte}:
            assert unwrap("runs/a", stored[:at] + bytes([other]) + stored[at + 1 :]) is None


def test_a_later_format_is_no_damage(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(checked_ledger, "VALUE_FORMAT", 3)
        stored = wrap("nodes", OLD)
    with pytest.raises(LockstepError, match="has format 3"):
        unwrap("nodes", stored)


def test_a_bare_value_is_read_and_replaced(place):
    async def scenario(raw):
        ledger = CheckedLedger(raw)
        await raw.swap({}, {"settings": OLD})
        assert await ledger.read("settings") == {"settings": OLD}
        assert not await ledger.swap({"settings": NEW}, {})
        for before, after in ((OLD, OLD), (OLD, NEW), (NEW, OLD)):
            assert await ledger.swap({"settings": before}, {"settings": after})
            assert await raw.read("settings") == {"settings": wrap("settings", after)}

    from_empty(place, scenario)


def test_damage_empties_this_clusters_ledger_and_no_other(place):
    async def scenario(raw):
        ledger, inner = CheckedLedger(raw), {"test/runs/a": wrap("runs/a", OLD), "runs0": b"\xc1"}
        own = dict.fromkeys(["lead/term", "lead/reach/c", "runs/é", "plans/é", "settings"], OLD)
        own["lead/lease"] = OLD
        await ledger.swap({}, own)
        await raw.swap({}, inner)
        assert await ledger.read("") == own
        await raw.swap({}, {"runs/é": wrap("runs/é", OLD).replace(OLD, NEW)})
        with pytest.raises(Unavailable, match="runs/é was damaged"):
            await ledger.read("")
        assert await raw.read("") == inner

    from_empty(place, scenario)


def test_a_damaged_figure_of_usage_goes_alone(place):
    async def scenario(raw):
        ledger, rest = CheckedLedger(raw), dict.fromkeys(["settings", "users/days/12"], OLD)
        await ledger.swap({}, rest)
        await raw.swap({}, {"users/days/1": wrap("users/days/1", OLD).replace(OLD, NEW)})
        assert await ledger.read("") == rest and (await raw.read("")).keys() == rest.keys()

    from_empty(place, scenario)


@pytest.mark.parametrize("hidden", ["lead/term", "lead/lease", "runs/a", "plans/a"])
def test_a_key_whose_name_has_rotted_is_missed_by_the_one_written_with_it(place, hidden):
    async def scenario(raw):
        ledger, record = CheckedLedger(raw), msgspec.msgpack.encode({"format": 4})
        own = dict.fromkeys(["lead/term", "lead/lease", "runs/a", "plans/a"], record)
        await ledger.swap({}, own)
        assert await ledger.read("") == own and len(await ledger.read("runs/")) == 1
        await raw.swap({}, {hidden: None, hidden.upper(): wrap(hidden, record)})
        with pytest.raises(Unavailable, match=f"{hidden} was damaged"):
            await ledger.read("")
        assert await ledger.read("") == {}

    from_empty(place, scenario)


@pytest.mark.parametrize("rotten", ["plans/a", "runs/a"])
def test_an_older_revision_that_etcd_shows_for_a_rotten_one_is_noticed(place, rotten):
    async def scenario(raw):
        ledger, writes = CheckedLedger(raw), commits(1, 1, 2, 2)
        assert ["plans/a" in each for each in writes] == [True, False, True, False]
        for each in writes:
            await ledger.swap({}, each)
            assert (await ledger.read("")).items() >= each.items()
        await ledger.swap({}, {rotten: writes[0][rotten]})
        with pytest.raises(Unavailable, match="was damaged"):
            await ledger.read("")
        assert await raw.read("") == {}

    from_empty(place, scenario)


def test_a_plan_that_changes_between_two_pages_of_a_read_is_no_damage(place):
    async def scenario(raw):
        async def with_an_old_first_page(prefix):
            return await whole(prefix) | {"plans/a": wrap("plans/a", old["plans/a"])}

        ledger, whole, (old, new) = CheckedLedger(raw), raw.read, commits(1, 2)
        await ledger.swap({}, new)
        raw.read = with_an_old_first_page
        with pytest.raises(Unavailable, match="changed while"):
            await ledger.read("")
        raw.read = whole
        assert await ledger.read("") == new

    from_empty(place, scenario)


def test_keys_that_are_written_between_two_pages_of_a_read_are_no_damage(place):
    async def scenario(raw):
        async def without_the_first_page(prefix):
            return {key: each for key, each in (await whole(prefix)).items() if key >= "r"}

        ledger, whole = CheckedLedger(raw), raw.read
        own = dict.fromkeys(["runs/a", "plans/a"], msgspec.msgpack.encode({"format": 4}))
        await ledger.swap({}, own)
        raw.read = without_the_first_page
        with pytest.raises(Unavailable, match="changed while"):
            await ledger.read("")
        raw.read = whole
        assert await ledger.read("") == own

    from_empty(place, scenario)


@pytest.mark.parametrize("place_in_file", [0, 1], ids=["table", "index"])
def test_sqlite_is_set_aside_if_either_copy_of_a_key_has_rotted(tmp_path, place_in_file):
    try_to_put(path := tmp_path / "ledger.sqlite", "settings")
    set_aside_if_damaged(path)
    parts = path.read_bytes().split(b"settings")
    names = [b"sett\xffngs" if at == place_in_file else b"settings" for at in range(2)]
    path.write_bytes(parts[0] + names[0] + parts[1] + names[1] + parts[2])
    set_aside_if_damaged(path)
    assert not path.exists()


@pytest.mark.parametrize("at", [60, 61, 62])
def test_so_it_is_if_its_format_has_rotted(tmp_path, at):
    try_to_put(path := tmp_path / "ledger.sqlite", "settings")
    (data := bytearray(path.read_bytes()))[at] ^= 1
    path.write_bytes(data)
    set_aside_if_damaged(path)
    assert not path.exists()
