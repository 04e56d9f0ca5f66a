"""Runs one etcd member, so that a disk that forgot its promises never votes.

Raft assumes that a member remembers what it acknowledged, and nothing on a disk shows that it
is a week-old copy. So before etcd starts:

| The other members        | This disk | This member                                          |
|--------------------------|-----------|------------------------------------------------------|
| serve                    | any       | joins anew as a learner, and votes once it caught up |
| do not serve             | has data  | starts with it: this is how a whole cluster restarts |
| make an empty majority   | is empty  | founds a new etcd with them, under a new token       |
| otherwise                | is empty  | waits                                                |

Raft's data names each member by its address. So a disk counts as empty once this member, or most
members, have other addresses. If that leaves the ledger empty or old, the leader rebuilds it from
the nodes. Only the users' usage is on no node, so the member takes that along.
Disks of different ages can leave one member unable to follow, so such a member starts again.
Two members that hear each other must come to serve. So a disk also counts as empty if etcd fails
on it. And a member that has long been the only one of its etcd gives way to a newer etcd, or else
copies its keys into a new one with an empty member. That is as safe as a ledger from a backup.
Each member has three ports in a row: etcd's for clients, etcd's for peers, and this module's.
"""

import asyncio
import contextlib
import functools
import logging
import os
import secrets
import shutil
import signal
import socket
import time
from asyncio.subprocess import Process
from collections.abc import AsyncIterator
from pathlib import Path

import msgspec

from lockstep.cluster.etcd_program import Version, checked_version
from lockstep.controller.core.sharing.usage import USERS_PREFIX
from lockstep.durable import write_private
from lockstep.errors import LockstepError
from lockstep.ledger.etcd import NAMESPACE, EtcdLedger
from lockstep.ledger.gateway import Gateway
from lockstep.ledger.interface import Unavailable
from lockstep.linux.syscalls import die_with_parent
from lockstep.net.credentials import Credential, Role, identity_of
from lockstep.net.tls import Address, format_address

_LOOPBACK = "127.0.0.1"
_ASK_S = 1.0
_RETRY_S = 0.1
_WATCH_S = 2.0
_STRIKES = 3
_ELECTION_S = 10.0
"""How long two running members get to elect a leader without this one's vote."""
_STRANDED_S = 30.0
"""How long a member waits for one with the same data, while it could go on with another."""
_LATELY_STRANDED_S = 10.0
"""The same, once it has served: its disk is then no old copy, and work must resume within 30 s."""
_STOP_S = 10.0
_MOVED = "raft.moved"  # Data from other addresses, until its usage is in the new ledger.

log = logging.getLogger(__name__)


class Standing(msgspec.Struct):
    """What members tell each other before there is an etcd to ask."""

    life: str  # Random for each process, so that an invitation is good only once.
    token: str  # Of the etcd that its disk belongs to; empty for an empty disk.
    invited: list[str] = []  # The lives with which it founded that etcd.
    has_kept: bool = False  # It made that etcd of earlier data, for itself and the invited one.
    running: bool = False
    sound: bool = False  # Its etcd has opened the data, and not ended over it.


class EtcdMember:
    def __init__(
        self,
        members: list[Address],
        number: int,
        bind: str,
        data: Path,
        program: Path,
        credential: Credential,
    ) -> None:
        if len(members) not in (1, 3) or number >= len(members):
            raise LockstepError("a cluster's etcd has 1 or 3 members, numbered from 0")
        self._members, self._number, self._bind = members, number, bind
        self._data, self._program, self._credential = data, program, credential
        self._others = [each for each in range(len(members)) if each != number]
        endpoints = [format_address(*members[each]) for each in self._others or [number]]
        self._gateway = Gateway(endpoints, credential.ledger_context(), b"/")
        self._own = Gateway([format_address(*members[number])], credential.ledger_context(), b"/")
        data.mkdir(mode=0o700, parents=True, exist_ok=True)
        has_data = (data / "token").exists() and any(data.glob("raft/member/wal/*.wal"))
        self._standing = Standing(
            secrets.token_hex(16), (data / "token").read_text() if has_data else ""
        )
        self._urls = [self._peer_url(each) for each in range(len(members))]
        self._initial = set(range(len(members)))  # The members of the etcd that it starts or joins.
        if has_data and self._has_moved():
            log.warning("the members have other addresses now, so this one's data is set aside")
            shutil.rmtree(data / _MOVED, ignore_errors=True)
            (data / "raft").rename(data / _MOVED)
            self._begin_empty("")
        write_private(data / "addresses", " ".join([self._urls[number], *self._urls]).encode())

    async def serve(self) -> None:
        """Returns when etcd has to start again. SIGTERM ends it at once, which Raft allows."""
        port = self._members[self._number][1] + 2
        context = self._credential.server_context()
        await asyncio.start_server(self._tell, self._bind, port, ssl=context)
        carrying = asyncio.create_task(self._carry_usage())
        try:
            await self._run(await self._settle())
        finally:
            carrying.cancel()
            await asyncio.wait([carrying])
            await self._gateway.close()
            await self._own.close()

    async def _carry_usage(self) -> None:
        """A controller waits for 2 s before it leads an empty ledger, so it mostly finds these."""
        if not (moved := self._data / _MOVED).exists():
            return
        prefix = f"{NAMESPACE}/{USERS_PREFIX}"
        try:
            async with self._alone({"force-new-cluster": "true", "data-dir": moved}) as old:
                keys = await old.read(prefix)
        except LockstepError as error:
            log.warning("the users' usage stays in %s: %s", moved, error)
            return
        endpoints = [format_address(*each) for each in self._members]
        new = EtcdLedger(endpoints, self._credential.ledger_context(), "")
        try:
            for key, value in sorted(keys.items(), reverse=True):  # Today's is written soonest.
                while True:
                    with contextlib.suppress(Unavailable):
                        await new.swap({key: None}, {key: value})
                        break
                    await asyncio.sleep(_RETRY_S)
        finally:
            await new.close()
        self._set_aside(moved)

    def _has_moved(self) -> bool:
        if not (self._data / "addresses").exists():  # Releases before 0.3.0 kept none.
            return False
        own, *before = (self._data / "addresses").read_text().split()
        if len(before) == len(self._urls) == 1:  # A lone member calls nobody.
            return False
        same = set(before).intersection(self._urls)
        return own != self._urls[self._number] or len(same) <= max(len(before), len(self._urls)) / 2

    async def _settle(self) -> Process:
        """Starts etcd once this member may vote."""
        patient_until = time.monotonic() + _ELECTION_S
        while True:
            others = await self._hear()
            if not self._standing.token:
                for number, other in others.items():
                    if self._standing.life in other.invited and not other.has_kept:
                        self._begin_empty(other.token)
                        return await self._start(self._flags("new"))
                    if self._standing.life in other.invited and other.sound:
                        self._begin_empty(other.token)
                        self._initial = {self._number, number}
                        return await self._start(self._flags("existing"))
            if token := await self._served_token(others):
                try:
                    return await self._catch_up(await self._replace_self(), token)
                except Unavailable as error:
                    log.warning("cannot rejoin yet: %s", error)
            elif self._standing.token:
                running = sum(other.running for other in others.values())
                if running <= len(self._members) // 2 or time.monotonic() > patient_until:
                    return await self._start(self._flags("existing"))
            else:
                empty = {number: other.life for number, other in others.items() if not other.token}
                is_first = all(self._number < number for number in empty)
                if is_first and 1 + len(empty) > len(self._members) / 2:
                    self._begin_empty(_new_token())
                    self._standing.invited = list(empty.values())
                    log.info("founding a new etcd")
                    return await self._start(self._flags("new"))
            await asyncio.sleep(_RETRY_S)

    async def _served_token(self, others: dict[int, Standing]) -> str:
        """The token of the etcd that all the others serve without this member, if they do."""
        tokens = {other.token for other in others.values()}
        if len(others) < len(self._others) or len(tokens) != 1 or "" in tokens:
            return ""
        return tokens.pop() if len(await self._gateway.serving(_ASK_S)) == len(others) else ""

    async def _replace_self(self) -> str:
        """Returns the id of the learner that takes its place."""
        url = self._peer_url(self._number)
        listed = await self._gateway.call("cluster/member/list", {}, repeatable=True)
        for member in listed["members"]:
            if member["peerURLs"][0] not in map(self._peer_url, self._others):  # Also a former one.
                await self._gateway.call("cluster/member/remove", {"ID": member["ID"]}, False)
        self._begin_empty("")
        learner = {"peerURLs": [url], "isLearner": True}
        added = await self._gateway.call("cluster/member/add", learner, False)
        await self._gateway.serving(_ASK_S)  # Both have then applied the change.
        log.info("rejoining etcd as a new member")
        return str(added["member"]["ID"])

    async def _catch_up(self, learner: str, token: str) -> Process:
        """Makes a learner a voter, which etcd refuses while it lags. Till then, it has no token."""
        process = await self._start(self._flags("existing"))
        written, patient_until = 0, time.monotonic() + _ELECTION_S
        while process.returncode is None and time.monotonic() < patient_until:
            await asyncio.sleep(_RETRY_S)
            try:
                await self._gateway.call("cluster/member/promote", {"ID": learner}, False)
            except Unavailable:
                if written != (written := _last_write_ns(self._data / "raft")):
                    patient_until = time.monotonic() + _ELECTION_S
                if not await self._own.serving(_ASK_S):  # If it does, only the answer was lost.
                    continue
            self._belong_to(token)
            return process
        await _stop(process)
        self._standing.running = False
        raise Unavailable("this member has stopped catching up")

    def _begin_empty(self, token: str) -> None:
        self._set_aside(self._data / "raft")
        self._belong_to(token)

    def _set_aside(self, raft: Path) -> None:
        if raft.exists():
            shutil.rmtree(self._data / "raft.before", ignore_errors=True)
            raft.rename(self._data / "raft.before")

    def _belong_to(self, token: str) -> None:
        write_private(self._data / "token", token.encode())
        self._standing.token = token

    async def _run(self, process: Process) -> None:
        while others := await self._watch(process):
            await _stop(process)  # Only with this member could its etcd serve beside another.
            if any(other.token > self._standing.token for other in others.values()):
                log.warning("another member has a newer etcd, so this one's data is set aside")
                self._begin_empty("")
                return
            number = min(number for number, other in others.items() if not other.token)
            await self._keep_with(number, others[number].life)
            process = await self._start(self._flags("existing"))
        self._standing.sound = False
        if process.returncode in (None, -signal.SIGKILL, -signal.SIGTERM):
            return
        heard = (await self._hear()).values()
        if any(other.sound and other.token >= self._standing.token for other in heard):
            log.warning("etcd cannot go on with this member's data, which is set aside")
            self._begin_empty("")
        if process.returncode:
            raise LockstepError(f"etcd ended with status {process.returncode}")

    async def _start(self, flags: dict[str, object]) -> Process:
        self._standing.running, self._standing.sound = True, False
        return await self._spawn(flags)

    async def _spawn(self, flags: dict[str, object]) -> Process:
        return await asyncio.create_subprocess_exec(
            self._program,
            *(f"--{name}={value}" for name, value in flags.items()),
            env=_environment(checked_version(self._program)),
            preexec_fn=functools.partial(die_with_parent, os.getpid()),
        )

    async def _watch(self, process: Process) -> dict[int, Standing]:
        """Returns the others if it is stranded among them, or none if etcd has to start again."""
        strikes, written, patient_until = 0, 0, time.monotonic() + _STRANDED_S
        while True:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(process.wait(), _WATCH_S)
                return {}
            self._standing.sound = True
            others = await self._hear()
            serves = await self._own.serving(_ASK_S)
            is_alone = others and not serves and not self._fellows(others)
            is_left = not serves and await self._served_token(others)
            if is_alone and is_left:
                log.warning("the other members have founded a new etcd")
                return {}
            # A member on a slow disk serves late, but writes all the while.
            before, written = written, _last_write_ns(self._data / "raft")
            strikes = strikes + 1 if is_left and written == before else 0
            if strikes >= _STRIKES:
                log.warning("the other members serve, and this one has stopped following them")
                return {}
            if not is_alone:
                soonest = time.monotonic() + _LATELY_STRANDED_S
                patient_until = soonest if serves else max(patient_until, soonest)
            elif time.monotonic() > patient_until and any(
                not other.token or other.token > self._standing.token for other in others.values()
            ):
                return others

    async def _keep_with(self, number: int, life: str) -> None:
        """Copies this member's keys into a new etcd of two.

        `--force-new-cluster` serves only to read them. It keeps the etcd's id, so a former member
        that is still alive could win its vote and overwrite its log.
        """
        log.warning("no other member has this etcd's data, so it goes on with member %d", number)
        write_private(self._data / "token", b"")
        self._standing.sound = False
        async with self._alone({"force-new-cluster": "true"}) as old:
            keys = await old.read("")
        self._set_aside(self._data / "raft")
        self._initial = {self._number}
        async with self._alone({"initial-cluster-token": (token := _new_token())}) as new:
            for key, value in keys.items():
                await new.swap({}, {key: value})
            added = {"peerURLs": [self._peer_url(number)]}
            await new.gateway.post(new.gateway.endpoint, "cluster/member/add", added, _STRANDED_S)
        self._belong_to(token)
        self._standing = Standing(self._standing.life, token, [life], has_kept=True)

    @contextlib.asynccontextmanager
    async def _alone(self, flags: dict[str, object]) -> AsyncIterator[EtcdLedger]:
        """An etcd of one, on ports that no controller and no other member knows."""
        with socket.create_server((_LOOPBACK, 0)) as a, socket.create_server((_LOOPBACK, 0)) as b:
            client, peer = a.getsockname(), b.getsockname()
        apart = {"listen-client-urls": _url(*client), "listen-peer-urls": _url(*peer)}
        process = await self._spawn(self._flags("new") | apart | flags)
        ledger = EtcdLedger([format_address(*client)], self._credential.ledger_context(), "")
        try:
            while process.returncode is None and not await ledger.gateway.serving(_ASK_S):
                await asyncio.sleep(_RETRY_S)
            yield ledger
        except Unavailable as error:
            raise LockstepError(f"etcd cannot go on with this member's data: {error}") from None
        finally:
            await ledger.close()
            await _stop(process)

    def _fellows(self, others: dict[int, Standing]) -> list[Standing]:
        return [other for other in others.values() if other.token == self._standing.token]

    def _flags(self, state: str) -> dict[str, object]:
        host, port = self._members[self._number]
        root = self._data / "root.pem"
        write_private(root, self._credential.roots()[1].encode(), durable=False)
        everyone = (f"etcd-{each}={self._urls[each]}" for each in sorted(self._initial))
        tls = {
            "cert-file": self._credential.path,
            "key-file": self._credential.path,
            "trusted-ca-file": root,
            "client-cert-auth": "true",
        }
        return {
            "name": f"etcd-{self._number}",
            "data-dir": self._data / "raft",
            "listen-client-urls": _url(self._bind, port),
            "advertise-client-urls": _url(host, port),
            "listen-peer-urls": _url(self._bind, port + 1),
            "initial-advertise-peer-urls": self._peer_url(self._number),
            "initial-cluster": ",".join(everyone),
            "initial-cluster-token": self._standing.token,
            "initial-cluster-state": state,
            **tls,
            **{f"peer-{name}": value for name, value in tls.items()},
            "heartbeat-interval": 50,  # An election then fits inside a controller's lease.
            "election-timeout": 500,
            "pre-vote": "true",  # A member that was cut off does not unseat the leader.
            "strict-reconfig-check": "false",  # `_served_token` checks, without its 5 s wait.
            "snapshot-count": 500,  # Entries stay in memory until then, and records are large.
            "max-wals": 1,  # Beyond those that a restart needs, which are never deleted.
            "auto-compaction-mode": "periodic",
            "auto-compaction-retention": "2s",  # Lockstep reads no history.
            "max-request-bytes": 8 << 20,
            "logger": "zap",
            "log-outputs": "stderr",
            "log-level": "error",
        }

    def _peer_url(self, number: int) -> str:
        host, port = self._members[number]
        return _url(host, port + 1)

    async def _tell(self, _: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            if identity_of(writer.get_extra_info("ssl_object")).role is Role.ETCD:
                writer.write(msgspec.json.encode(self._standing) + b"\n")

    async def _hear(self) -> dict[int, Standing]:
        heard = {}

        async def ask(number: int) -> None:
            host, port = self._members[number]
            with contextlib.suppress(OSError, msgspec.DecodeError):
                async with asyncio.timeout(_ASK_S):
                    reader, writer = await asyncio.open_connection(
                        host, port + 2, ssl=self._credential.ledger_context()
                    )
                    with contextlib.closing(writer):
                        heard[number] = msgspec.json.decode(await reader.readline(), type=Standing)

        await asyncio.gather(*map(ask, self._others))
        return heard


def _new_token() -> str:
    """Later ones sort higher. A wrong clock only makes the older of two ledgers survive."""
    return f"t{time.time_ns():020d}{secrets.token_hex(8)}"


async def _stop(process: Process) -> None:
    """etcd writes down how far its log is committed only now and then, and when it ends."""
    with contextlib.suppress(ProcessLookupError):
        process.terminate()
        try:
            await asyncio.wait_for(process.wait(), _STOP_S)
        except TimeoutError:
            process.kill()
    await process.wait()


def _last_write_ns(folder: Path) -> int:
    newest = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError):  # etcd renames and deletes files.
                newest = max(newest, Path(parent, name).stat().st_mtime_ns)
    return newest


def _url(host: str, port: int) -> str:
    return f"https://{format_address(host, port)}"


def _environment(version: Version) -> dict[str, str]:
    # etcd 3.5 knows only the longer name, 3.7 only the shorter, and 3.6 refuses both together.
    prefix = "ETCD_EXPERIMENTAL" if version < (3, 6) else "ETCD"
    return {
        **{name: value for name, value in os.environ.items() if not name.startswith("ETCD_")},
        "NO_PROXY": "*",
        "GOGC": "25",  # By default, Go lets the heap grow to twice what is in use.
        # A host with two networks calls from an address that its certificate does not name.
        f"{prefix}_PEER_SKIP_CLIENT_SAN_VERIFICATION": "true",
    }
