"""Calls to etcd's JSON gateway, which move on from a member that is down, frozen or cut off."""

import asyncio
import base64
import contextlib
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from typing import Any

import aiohttp
import msgspec

from lockstep.ledger.interface import Unavailable
from lockstep.net import tls

Json = dict[str, Any]

CALL_TIMEOUT_S = 3.0
_PATIENCE_S = 0.2
"""After this long without an answer, a call asks all members whether they still serve."""
_PROBE_S = 0.25
_RETRY_S = 0.05
_STREAM_S = 600.0


class NotSent(Unavailable):
    """No member has seen the request, so it can never land."""


def encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Gateway:
    """A slow member is told from a dead one by asking the others, never by a timeout alone.

    So a slow disk does not fail every write, and a frozen member costs half a second.
    """

    def __init__(self, endpoints: Sequence[str], context: ssl.SSLContext, probe: bytes) -> None:
        self.endpoints = list(endpoints)
        self.endpoint = self.endpoints[0]
        self._context = context
        self._probe = {"key": encode(probe), "count_only": True}
        self._session: aiohttp.ClientSession | None = None
        self._worn: aiohttp.ClientSession | None = None  # Calls may still be under way on it.
        self._nbytes = 0  # Through the session's links, which each have a key.
        self._term = 0

    async def call(self, path: str, body: Json, repeatable: bool) -> Json:
        """A request that is not `repeatable` is sent at most once."""
        trouble = "no member answers"
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CALL_TIMEOUT_S):
                while True:
                    for _ in self.endpoints:
                        try:
                            return await self._attempt(path, body)
                        except Unavailable as error:
                            if not (repeatable or isinstance(error, NotSent)):
                                raise
                            trouble = str(error)
                    await asyncio.sleep(_RETRY_S)
        raise Unavailable(trouble)

    async def post(
        self, endpoint: str, path: str, body: Json, timeout_s: float = CALL_TIMEOUT_S
    ) -> Json:
        """One request to one member."""
        async with self._request(endpoint, f"v3/{path}", body, timeout_s) as response:
            return msgspec.json.decode(await response.read(), type=Json)

    async def stream(self, path: str, body: Json) -> AsyncGenerator[Json]:
        """The answers of the current member, which the caller must be the one to end."""
        async with self._request(self.endpoint, f"v3/{path}", body, _STREAM_S) as response:
            line = bytearray()
            async for chunk in response.content.iter_any():
                for part in chunk.splitlines(keepends=True):
                    line += part
                    if line.endswith(b"\n"):
                        yield msgspec.json.decode(line, type=Json).get("result", {})
                        line.clear()
        raise Unavailable(f"etcd at {self.endpoint} has ended a {path}")

    async def metrics(self, endpoint: str) -> str:
        async with self._request(endpoint, "metrics", None, CALL_TIMEOUT_S) as response:
            return await response.text()

    async def serving(self, timeout_s: float) -> dict[str, int]:
        """The members that can do a linearizable read now, with their Raft terms."""
        terms = {}

        async def ask(endpoint: str) -> None:
            with contextlib.suppress(Unavailable):
                answer = await self.post(endpoint, "kv/range", self._probe, timeout_s)
                terms[endpoint] = _term_of(answer)

        await asyncio.gather(*map(ask, self.endpoints))
        return terms

    async def close(self) -> None:
        for session in filter(None, (self._worn, self._session)):
            await session.close()

    @contextlib.asynccontextmanager
    async def _request(
        self, endpoint: str, path: str, body: Json | None, timeout_s: float
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        session, url = await self._fresh_session(), f"https://{endpoint}/{path}"
        method, data = ("GET", b"") if body is None else ("POST", msgspec.json.encode(body))
        try:
            async with asyncio.timeout(timeout_s), session.request(method, url, data=data) as reply:
                try:
                    if reply.status != 200:
                        text = (await reply.read())[:200].decode(errors="replace").strip()
                        raise Unavailable(f"etcd at {endpoint} says {text}")
                    yield reply
                finally:
                    self._nbytes += len(data) + reply.content.total_bytes
        except aiohttp.ClientConnectorError as error:
            raise NotSent(f"etcd at {endpoint}: {error.__cause__ or error}") from None
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"etcd at {endpoint}: {str(error) or 'no answer'}") from None

    async def _fresh_session(self) -> aiohttp.ClientSession:
        if self._session is None or self._nbytes > tls.KEY_BYTES:
            older, self._worn, self._nbytes = self._worn, self._session, 0
            connector = aiohttp.TCPConnector(ssl=self._context, limit=0)
            self._session = aiohttp.ClientSession(connector=connector)
            if older is not None:
                await older.close()
        return self._session

    async def _attempt(self, path: str, body: Json) -> Json:
        endpoint = self.endpoint
        request = asyncio.create_task(self.post(endpoint, path, body))
        doubt = asyncio.create_task(self._doubt(endpoint, self._term))
        try:
            await asyncio.wait((request, doubt), return_when=asyncio.FIRST_COMPLETED)
            if not request.done():
                self.endpoint = doubt.result()
                raise Unavailable(f"etcd at {endpoint} stopped serving, or its leader changed")
            answer = request.result()
        except Unavailable:
            if request.done() and self.endpoint == endpoint:
                after = self.endpoints.index(endpoint) + 1
                self.endpoint = self.endpoints[after % len(self.endpoints)]
            raise
        finally:
            request.cancel()
            doubt.cancel()
        self._term = _term_of(answer)
        return answer

    async def _doubt(self, endpoint: str, term: int) -> str:
        """Returns the member to use next, once a request to `endpoint` is not worth a wait."""
        await asyncio.sleep(_PATIENCE_S)
        while True:
            terms = await self.serving(_PROBE_S)
            # A write that was passed to a leader of an earlier term is usually lost in silence.
            if terms and (endpoint not in terms or 0 < term < terms[endpoint]):
                self._term = max(terms.values())
                return endpoint if endpoint in terms else next(iter(terms))
            await asyncio.sleep(_RETRY_S)


def _term_of(answer: Json) -> int:
    return int(answer.get("header", {}).get("raft_term", 0))
