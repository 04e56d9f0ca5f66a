"""An etcd that Lockstep shares: it keeps its history, and its troubles reach the users."""

import asyncio
import os

import pytest

from lockstep.cli.views import cluster_text
from lockstep.client.access import Access
from lockstep.client.leader import Leader, Unreachable
from lockstep.cluster import doctor
from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.controller.core.consensus.election import TERM_KEY
from lockstep.ledger.gateway import encode
from lockstep.ledger.interface import Unavailable
from lockstep.net.credentials import Credential, Role
from tests.cluster.rig import free_ports
from tests.folders import in_memory
from tests.ledger.rig import Etcd, patiently, statuses
from tests.ledger.test_etcd_faults import using
from tests.waiting import eventually

QUOTA = 8_000_000


@pytest.fixture
def etcd(tmp_path, etcd_program):
    small = tmp_path / "small-etcd"
    flags = f"--quota-backend-bytes={QUOTA} --auto-compaction-retention=0"
    small.write_text(f'#!/bin/sh\nexec {etcd_program} "$@" {flags}\n')
    small.chmod(0o755)
    with in_memory() as folder, Etcd(folder, 1, small) as members:
        yield members


def await_status(etcd, words):
    """Until a controller on that etcd tells its users so, as a leader or as a standby."""
    port = free_ports(1)
    options = {"name": "c0", "listen": f"127.0.0.1:{port}", "ledger": etcd.url}
    command = arguments("controller", options | {"credential": etcd.credential.path})
    user = Credential(etcd.authority.issue(Role.USER, "ada"))
    leader = Leader(Access(controllers=(("127.0.0.1", port),), credential=user), patience_s=2)

    def status():
        try:
            return cluster_text(leader.survey())
        except Unreachable as error:
            return str(error)

    with Supervisor([Service("controller", Tier.CONTROLLER, command)], etcd.folder / "logs"):
        eventually(status, holds=lambda said: words in said)


@pytest.mark.parametrize("deleted", [False, True])
def test_upkeep_leaves_the_history_of_another_programs_key(etcd, deleted):
    async def scenario(ledger):
        old = await ledger.gateway.call("kv/put", {"key": "YQ==", "value": "MQ=="}, True)
        await ledger.gateway.call("kv/put", {"key": "YQ==", "value": "Mg=="}, True)
        if deleted:
            await ledger.gateway.call("kv/deleterange", {"key": "YQ=="}, True)
        await patiently(ledger.tidy)
        await patiently(ledger.tidy)
        earlier = {"key": "YQ==", "revision": old["header"]["revision"]}
        await ledger.gateway.post(etcd.endpoints[0], "kv/range", earlier)

    using(etcd, scenario)


def test_two_clusters_that_have_an_etcd_to_themselves_compact_it(etcd):
    async def scenario(ledger):
        async with etcd.open("/other") as other:
            await patiently(other.swap, {}, {TERM_KEY: b"1", "runs/a": os.urandom(500_000)})
        for round in range(3):
            await patiently(ledger.swap, {}, {"kept": bytes(round)})
            async with etcd.open() as new_leader:
                await patiently(new_leader.tidy)
                await patiently(new_leader.tidy)
            with pytest.raises(Unavailable, match="compacted"):
                request = {"key": "YQ==", "revision": 3 + round}
                await ledger.gateway.post(etcd.endpoints[0], "kv/range", request, 60)

    using(etcd, scenario)


@pytest.mark.parametrize(("share", "words"), [(0.55, "% full"), (2, "etcd is full")])
def test_a_shared_etcd_does_not_fill_up_in_silence(etcd, share, words):
    async def fill(ledger):
        await patiently(ledger.gateway.call, "kv/put", {"key": "YQ==", "value": "MQ=="}, True)
        written = 0  # The size that etcd reports also counts pages that it is about to free.
        while written <= share * QUOTA and not (await statuses(ledger))[0].get("errors"):
            try:
                await ledger.swap({}, {"record": (record := os.urandom(100_000))})
                written += len(record)
                await ledger.swap({}, {"record": None})  # A deletion reaches the file at once.
            except Unavailable:
                continue

    async def read_history():
        async with etcd.open() as ledger:
            await patiently(ledger.gateway.call, "kv/range", {"key": "YQ==", "revision": 2}, True)

    using(etcd, fill)
    await_status(etcd, words)
    asyncio.run(read_history())


def test_an_etcd_with_users_is_named_as_the_cause(etcd):
    async def enable(ledger):
        for path, body in {
            "user/add": {"name": "root", "password": encode(os.urandom(9))},
            "user/grant": {"user": "root", "role": "root"},
            "enable": {},
        }.items():
            await ledger.gateway.post(etcd.endpoints[0], f"auth/{path}", body, 60)

    using(etcd, enable)
    assert "auth enable" in asyncio.run(doctor._ledger(etcd.url, etcd.credential.path)).mend
    await_status(etcd, "CommonName")
