"""Every kind of ledger behaves the same."""

import asyncio
import contextlib
import itertools
import multiprocessing
import os
import signal
import ssl
import time

import pytest

from lockstep.cluster.local.local import reserve_port
from lockstep.cluster.supervisor import Service, Supervisor, Tier, arguments
from lockstep.errors import LockstepError
from lockstep.ledger.interface import Unavailable
from lockstep.ledger.opening import open_ledger
from lockstep.net import tls
from lockstep.net.authority import Authority
from lockstep.net.credentials import Credential, Role
from lockstep.net.tls import format_address
from tests.folders import in_memory
from tests.ledger.rig import Etcd, closing, patiently


@contextlib.contextmanager
def served(folder):
    authority = Authority(folder / "authority")
    with contextlib.ExitStack() as held:
        address = format_address(*reserve_port(held))
        options = {
            "file": folder / "ledger.sqlite",
            "listen": address,
            "credential": authority.issue(Role.ETCD, "ledger"),
        }
        service = Service("ledger", Tier.LEDGER, arguments("ledger", options))
        with Supervisor([service], folder / "logs"):
            yield f"ledger://{address}", authority


@pytest.fixture(scope="module", params=["sqlite", "served", "etcd"])
def place(request):
    """Each call is made once, and a slow disk would rightly fail it after 3 s."""
    with in_memory() as folder:
        if request.param == "sqlite":
            yield f"sqlite:{folder}/ledger.sqlite", Authority(folder / "authority")
        elif request.param == "served":
            with served(folder) as found:
                yield found
        else:
            with Etcd(folder, 1, request.getfixturevalue("etcd_program")) as etcd:
                yield etcd.url, etcd.authority


def opened(place, role=Role.CONTROLLER):
    url, authority = place
    return closing(open_ledger(url, Credential(authority.issue(role, "someone"))))


def using(place, scenario):
    async def main():
        async with opened(place) as ledger:
            await patiently(ledger.read, "")
            return await scenario(ledger)

    return asyncio.run(main())


def test_a_swap_is_all_or_nothing(place):
    async def scenario(ledger):
        assert await ledger.swap({"a/1": None}, {"a/1": b"\x00\xff", "a/2": b""})
        assert not await ledger.swap({"a/1": b"\x00\xff", "a/2": None}, {"a/1": b"x", "a/3": b"x"})
        assert not await ledger.swap({"a/3": b""}, {"a/3": b"x"})
        assert await ledger.read("a/") == {"a/1": b"\x00\xff", "a/2": b""}
        assert await ledger.swap({"a/2": b""}, {})
        assert not await ledger.swap({"a/2": b"x"}, {})
        assert await ledger.swap({"a/2": b""}, {"a/1": None, "a/9": None})
        assert await ledger.swap({"a/1": None}, {})
        assert await ledger.read("a/") == {"a/2": b""}

    using(place, scenario)


def test_a_prefix_is_plain_text(place):
    async def scenario(ledger):
        keys = ["p%", "p%é", "p_", "px", "P%", "q"]
        assert await ledger.swap({}, dict.fromkeys(keys, b"v"))
        assert set(await ledger.read("p%")) == {"p%", "p%é"}
        assert set(await ledger.read("")) >= set(keys)

    using(place, scenario)


def test_a_large_record_fits(place):
    async def scenario(ledger):
        old, new = os.urandom(2 << 20), os.urandom(2 << 20)
        assert await ledger.swap({}, {"large": old})
        assert await ledger.swap({"large": old}, {"large": new})
        assert await ledger.read("large") == {"large": new}
        assert await ledger.swap({}, {"large": None})

    using(place, scenario)


def test_each_value_has_one_successor(place):
    async def contend():
        won = []
        async with opened(place) as ledger:
            while len(won) < 10:
                old = (await ledger.read("count")).get("count")
                new = int(old or 0) + 1
                if await ledger.swap({"count": old}, {"count": b"%d" % new}):
                    won.append(new)
        return won

    async def scenario(_):
        return await asyncio.gather(*(contend() for _ in range(4)))

    assert sorted(itertools.chain(*using(place, scenario))) == list(range(1, 41))


@pytest.mark.parametrize("role", [Role.NODE, Role.USER, Role.ADMIN])
@pytest.mark.parametrize("place", ["served", "etcd"], indirect=True)
def test_only_controllers_get_in(place, role):
    async def scenario(ledger):
        async with opened(place, role) as other:
            with pytest.raises(Unavailable):
                await other.swap({}, {"forged": b"1"})
        assert await ledger.read("forged") == {}

    using(place, scenario)


def write_for_ever(place, started):
    async def scenario(ledger):
        for count in itertools.count():
            await patiently(ledger.swap, {}, {"busy": b"%d" % count})
            started.set()

    using((place[0], Authority(place[1])), scenario)


def test_a_paused_writer_blocks_nobody():
    spawn = multiprocessing.get_context("fork")
    with in_memory() as folder, served(folder) as place:
        started = spawn.Event()
        writer = spawn.Process(target=write_for_ever, args=((place[0], place[1].folder), started))
        writer.start()

        async def scenario(ledger):
            for _ in range(40):
                os.kill(writer.pid, signal.SIGSTOP)
                assert await ledger.swap({}, {"lease": b"mine"})
                os.kill(writer.pid, signal.SIGCONT)
                time.sleep(0.003)

        try:
            assert started.wait(90)
            using(place, scenario)
        finally:
            writer.kill()
            writer.join()


def test_a_damaged_file_is_set_aside(tmp_path):
    (tmp_path / "ledger.sqlite").write_bytes(b"junk" * 4096)
    with served(tmp_path) as place:
        assert using(place, lambda ledger: ledger.read("")) == {}
    assert (tmp_path / "ledger.sqlite.damaged").read_bytes() == b"junk" * 4096


@pytest.mark.parametrize(
    "url", ["", "sqlite:", "redis://a:1", "etcd://a", "etcd://a:1?ca=x", "etcd://a:1?upkeep=no"]
)
def test_a_bad_url_is_refused(url):
    with pytest.raises(LockstepError):
        open_ledger(url, Credential("unused"))


def test_a_root_without_a_key_usage_is_accepted_on_every_python(
    tmp_path, monkeypatch, etcd_program
):
    def strict_by_default(plain=ssl.create_default_context, **options):  # As from Python 3.13 on.
        context = plain(**options)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", strict_by_default)
    with Etcd(tmp_path, 1, etcd_program) as etcd:
        pem = etcd.credential.path
        place = f"{etcd.url}?ca={pem}&cert={pem}&key={pem}", etcd.authority
        assert using(place, lambda ledger: ledger.read("")) == {}


def test_a_link_gets_a_new_key_when_that_is_due_and_no_call_fails(place, monkeypatch):
    handshakes, wrap = [], ssl.SSLContext.wrap_bio
    monkeypatch.setattr(tls, "KEY_BYTES", 10_000)
    monkeypatch.setattr(
        ssl.SSLContext, "wrap_bio", lambda *a, **k: handshakes.append(1) or wrap(*a, **k)
    )

    async def scenario(ledger):
        for number in range(20):
            assert await ledger.swap({}, {f"keys/{number}": bytes(6000)})
        assert len(await ledger.read("keys/")) == 20

    using(place, scenario)
    assert len(handshakes) >= 10 or place[0].startswith("sqlite:")
