"""Gives each of the ledger's values a checksum, since neither etcd nor SQLite notices rot.

A damaged ledger is emptied in one transaction. It is then a lost one, which the nodes rebuild.
A damaged figure of usage goes alone, since nothing depends on it.
Rot in a key's name can hide it, or bring back its revision before. That is like a backup, which
leaders allow for, unless the key is written together with another. That one gives the damage away.
"""

import logging
from collections.abc import Iterator, Mapping
from typing import NoReturn

import msgspec
import xxhash

from lockstep.controller.core.api.tombstones import DELETIONS_KEY
from lockstep.controller.core.consensus.election import LEAD_PREFIX, LEASE_KEY, TERM_KEY
from lockstep.controller.core.membership.admin import SETTINGS_KEY
from lockstep.controller.core.membership.health_key import HEALTH_KEY
from lockstep.controller.core.membership.known_nodes import CENSUS_KEY
from lockstep.controller.core.runs.stored import PLANS_PREFIX, RUNS_PREFIX, fits_plan
from lockstep.controller.core.sharing.usage import USERS_PREFIX
from lockstep.errors import LockstepError
from lockstep.ledger.interface import Ledger, Unavailable

VALUE_FORMAT = 2
_MARK = b"\xc1" * 3  # No bare value begins so, even if one of these bytes rots.
_HEAD_BYTES = len(_MARK) + 8
_BARE = msgspec.msgpack.Decoder(dict[str, msgspec.Raw] | list[msgspec.Raw] | int)
_PREFIXES = (LEAD_PREFIX, RUNS_PREFIX, PLANS_PREFIX, USERS_PREFIX)
_KEYS = (SETTINGS_KEY, HEALTH_KEY, CENSUS_KEY, DELETIONS_KEY)

log = logging.getLogger(__name__)


def wrap(key: str, value: bytes) -> bytes:
    body = bytes([VALUE_FORMAT]) + value
    return _head(key, body) + body


def unwrap(key: str, stored: bytes) -> bytes | None:
    """None if it is damaged."""
    head, body = stored[:_HEAD_BYTES], stored[_HEAD_BYTES:]
    if head == _head(key, body):
        if body[0] > VALUE_FORMAT:
            raise LockstepError(f"the ledger's {key} has format {body[0]}: upgrade Lockstep")
        return body[1:]
    try:
        _BARE.decode(stored)
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None
    return stored  # Format 1 is the bare value.


def _head(key: str, body: bytes) -> bytes:
    return _MARK + xxhash.xxh3_64_digest(body, seed=xxhash.xxh3_64_intdigest(key.encode()))


class CheckedLedger:
    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._bare: dict[str, bytes] = {}  # The values that were last seen in format 1.

    async def read(self, prefix: str) -> dict[str, bytes]:
        found = {}
        for key, stored in (await self._ledger.read(prefix)).items():
            if key not in _KEYS and not key.startswith(_PREFIXES):
                continue  # Another cluster's namespace lies within this one.
            if (value := unwrap(key, stored)) is None:
                if key.startswith(USERS_PREFIX):
                    log.warning("the ledger's key %s was damaged, and is dropped", key)
                    await self._ledger.swap({}, {key: None})
                    continue
                await self._empty(key)
            found[key] = value
            self._bare.pop(key, None)
            if value == stored:
                self._bare[key] = value
        for key, companion in _mismatches(found):
            if companion.startswith(prefix):
                if await self.swap({key: found[key], companion: found.get(companion)}, {}):
                    await self._empty(companion)
                raise Unavailable("it changed while it was read")
        return found

    async def swap(
        self, expect: Mapping[str, bytes | None], put: Mapping[str, bytes | None]
    ) -> bool:
        bare = {key: value for key, value in expect.items() if value == self._bare.get(key)}
        applied = await self._ledger.swap(_wrapped(expect) | bare, _wrapped(put))
        for key in put if applied else ():
            self._bare.pop(key, None)
        return applied

    async def maintain(self) -> str:
        return await self._ledger.maintain()

    async def close(self) -> None:
        await self._ledger.close()

    async def _empty(self, damaged: str) -> NoReturn:
        # Without a condition, which a damaged member of etcd would judge otherwise.
        await self._ledger.swap({}, dict.fromkeys(_PREFIXES + _KEYS))
        raise Unavailable(f"its key {damaged} was damaged, so it is rebuilt from the nodes")


def _mismatches(found: Mapping[str, bytes]) -> Iterator[tuple[str, str]]:
    """Keys, each with one that belongs beside it, but is missing or of another revision."""
    for key, value in found.items():
        if key in (TERM_KEY, LEASE_KEY):
            companion = LEASE_KEY if key == TERM_KEY else TERM_KEY
            fits = companion in found
        elif key.startswith(PLANS_PREFIX):
            companion = RUNS_PREFIX + key.removeprefix(PLANS_PREFIX)
            fits = companion in found
        elif key.startswith(RUNS_PREFIX):
            companion = PLANS_PREFIX + key.removeprefix(RUNS_PREFIX)
            fits = fits_plan(value, found.get(companion))
        else:
            continue
        if not fits:
            yield key, companion


def _wrapped(values: Mapping[str, bytes | None]) -> dict[str, bytes | None]:
    return {key: None if value is None else wrap(key, value) for key, value in values.items()}
