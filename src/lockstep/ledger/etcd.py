"""The ledger of a cluster of several machines.

The gateway leaves out whatever is false or empty, and sends 64-bit integers as strings.
"""

import asyncio
import base64
import contextlib
import logging
import re
import ssl
import time
from collections.abc import Mapping, Sequence

from lockstep.ledger.etcd_history import History
from lockstep.ledger.gateway import Gateway, Json, encode
from lockstep.ledger.interface import Unavailable

NAMESPACE = "lockstep"
UPKEEP_EVERY_S = 30.0
"""Also how much history is kept. Lockstep needs none."""
_WASTE_BYTES_MAX = 256 << 20
_DEFRAGMENT_S = 60.0
_PAGE_KEYS = 32
_FULL = "is full"
_QUOTA_BYTES = 2 << 30  # The default.
_QUOTA = re.compile(r"^etcd_server_quota_backend_bytes (\S+)$", re.MULTILINE)

log = logging.getLogger(__name__)


class EtcdLedger:
    def __init__(
        self,
        endpoints: Sequence[str],
        context: ssl.SSLContext,
        namespace: str = NAMESPACE,
        upkeep: bool | None = None,
    ) -> None:
        """By default, an etcd gets `upkeep` only if no other program uses it."""
        self._root = f"/{namespace}/".encode() if namespace else b"/"
        self.gateway = Gateway(endpoints, context, self._root)
        self._does_upkeep = upkeep
        self._history = History(self.gateway, self._root)
        self._warning = ""
        self._upkeep: asyncio.Task[None] | None = None
        self._upkeep_due = 0.0
        self._revision = 0  # At the last upkeep.

    async def read(self, prefix: str) -> dict[str, bytes]:
        """In pages, each with its own timeout. Without history, they cannot share a revision."""
        first = self._root + prefix.encode()
        span = {"range_end": encode(first + b"\xff"), "limit": _PAGE_KEYS}  # Never in UTF-8.
        found = {}
        while True:
            page = await self.gateway.call("kv/range", {"key": encode(first), **span}, True)
            for pair in page.get("kvs", ()):
                key, value = base64.b64decode(pair["key"]), base64.b64decode(pair.get("value", ""))
                found[key.removeprefix(self._root).decode(errors="replace")] = value
                first = key + b"\0"
            if not page.get("more"):
                return found

    async def swap(
        self, expect: Mapping[str, bytes | None], put: Mapping[str, bytes | None]
    ) -> bool:
        writes = [self._write(key, value) for key, value in put.items()]
        # With no operation at all, etcd would compare against one member's possibly stale state.
        read = {"request_range": {"key": encode(self._root), "count_only": True}}
        transaction = {
            "compare": [self._compare(key, value) for key, value in expect.items()],
            "success": writes or [read],
        }
        try:
            answer = await self.gateway.call("kv/txn", transaction, repeatable=not writes)
        except Unavailable as error:
            if "database space exceeded" in str(error) and _FULL not in self._warning:
                self._start_upkeep()  # Nobody can lead a full ledger, so nobody else would.
            raise
        return bool(answer.get("succeeded"))

    async def maintain(self) -> str:
        """Returns at once: a defragmentation must not hold up the renewal of a lease."""
        if time.monotonic() >= self._upkeep_due:
            self._start_upkeep()
        return self._warning

    async def close(self) -> None:
        if self._upkeep is not None:
            self._upkeep.cancel()
            await asyncio.wait([self._upkeep])
        await self.gateway.close()

    async def tidy(self) -> None:
        """Makes room, or else watches how much is left."""
        answer = await self.gateway.call("kv/range", {"key": encode(self._root)}, True)
        now, may = int(answer["header"]["revision"]), self._does_upkeep
        try:
            may = await self._history.is_ours(now) if may is None else may
        finally:  # An etcd that shows no history fills up as well.
            self._warning = "" if may else await self._shortage()
        if may:
            await self._make_room(now)

    async def _shortage(self) -> str:
        status = await self.gateway.call("maintenance/status", {}, True)
        used, quota = int(status.get("dbSizeInUse", 0)), float(_QUOTA_BYTES)
        with contextlib.suppress(Unavailable):
            if found := _QUOTA.search(await self.gateway.metrics(self.gateway.endpoint)):
                quota = float(found[1])
        if any("NOSPACE" in each for each in status.get("errors", ())):
            state, cure = _FULL, "compact and defragment it and disarm its alarm"
        elif 0 < quota < 2 * used:
            state, cure = f"is {used / quota:.0%} full, and all runs stop at 100%", "compact it"
        else:
            return ""
        warning = (
            f"etcd {state}. Its history may be other programs': have its operator {cure}, "
            "or let Lockstep do so with upkeep=on"
        )
        if warning != self._warning:
            log.warning("%s", warning)
        return warning

    async def _make_room(self, now: int) -> None:
        """Drops old history, shrinks wasteful files, and lifts the alarm of a full database."""
        call = self.gateway.call
        alarms = (await call("maintenance/alarm", {"action": "GET"}, True)).get("alarms", ())
        full = [alarm for alarm in alarms if alarm.get("alarm") == "NOSPACE"]
        revision, self._revision = now if full else min(self._revision, now), now
        if revision:
            with contextlib.suppress(Unavailable):  # Refused if someone else has been there.
                await call("kv/compaction", {"revision": revision, "physical": bool(full)}, False)
        for endpoint in self.gateway.endpoints:  # One at a time, as each stops serving meanwhile.
            with contextlib.suppress(Unavailable):
                status = await self.gateway.post(endpoint, "maintenance/status", {})
                waste = int(status["dbSize"]) - int(status.get("dbSizeInUse", 0))
                if full or waste > _WASTE_BYTES_MAX:
                    await self.gateway.post(endpoint, "maintenance/defragment", {}, _DEFRAGMENT_S)
        for alarm in full:
            await call("maintenance/alarm", {**alarm, "action": "DEACTIVATE"}, True)
            log.warning("etcd was full, and has been compacted")

    def _start_upkeep(self) -> None:
        async def upkeep() -> None:
            try:
                await self.tidy()
            except Unavailable as error:
                log.warning("etcd's upkeep must wait: %s", error)

        if self._upkeep is None or self._upkeep.done():
            self._upkeep_due = time.monotonic() + UPKEEP_EVERY_S
            self._upkeep = asyncio.create_task(upkeep())

    def _key(self, key: str) -> str:
        return encode(self._root + key.encode())

    def _compare(self, key: str, value: bytes | None) -> Json:
        if value is None:
            return {"key": self._key(key), "target": "VERSION", "version": 0}
        return {"key": self._key(key), "target": "VALUE", "value": encode(value)}

    def _write(self, key: str, value: bytes | None) -> Json:
        if value is None:
            end = self._root + key.encode() + (b"\xff" if key.endswith("/") else b"\0")
            return {"request_delete_range": {"key": self._key(key), "range_end": encode(end)}}
        return {"request_put": {"key": self._key(key), "value": encode(value)}}
