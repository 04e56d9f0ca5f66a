"""For how long a member waits beside an empty one, on a clock that the test moves."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from lockstep.cluster import etcd_member
from lockstep.cluster.etcd_member import EtcdMember, Standing


@pytest.mark.parametrize(("serves_until", "least_s", "most_s"), [(100, 8, 12), (0, 30, 32)])
def test_it_waits_long_only_if_its_disk_may_be_old(
    tmp_path, monkeypatch, serves_until, least_s, most_s
):
    now = 0

    async def still_runs():
        nonlocal now
        now += 2
        raise TimeoutError

    async def serving(timeout_s):
        return now < serves_until

    monkeypatch.setattr(etcd_member, "time", SimpleNamespace(monotonic=lambda: now))
    monkeypatch.setattr(etcd_member, "Gateway", lambda *_: SimpleNamespace(serving=serving))
    member = EtcdMember([("a", 1), ("b", 1), ("c", 1)], 0, "a", tmp_path, tmp_path, mock.Mock())
    member._belong_to("token")
    member._hear = mock.AsyncMock(return_value={1: Standing("life", "")})
    assert asyncio.run(member._watch(SimpleNamespace(wait=still_runs)))
    assert least_s <= now - serves_until <= most_s
