"""Whose history an etcd holds. It compacts all keys or none, and other programs may read theirs."""

import base64
import contextlib

from lockstep.ledger.gateway import Gateway, encode

_ALL = {"key": encode(b"\0"), "range_end": encode(b"\0")}
_SIGN = b"lead/term"  # Each of Lockstep's namespaces has this key.
_KEYS_MAX = 100_000  # More are not Lockstep's alone.


class History:
    def __init__(self, gateway: Gateway, root: bytes) -> None:
        self._gateway = gateway
        self._roots = {root}
        self._read_to = 1  # An empty etcd's revision.
        self._is_shared = False  # For good, since a long history is costly for etcd to read.

    async def is_ours(self, revision: int) -> bool:
        """Whether all keys, and all changes up to `revision`, are those of Lockstep's clusters."""
        self._is_shared = (
            self._is_shared
            or await self._has_other_keys()
            or self._has_stranger(await self._changed_keys(revision))
        )
        return not self._is_shared

    async def _has_other_keys(self) -> bool:
        request = {**_ALL, "keys_only": True, "limit": _KEYS_MAX}
        page = await self._gateway.call("kv/range", request, True)
        keys = {base64.b64decode(each["key"]) for each in page.get("kvs", ())}
        return bool(page.get("more")) or self._has_stranger(keys)

    async def _changed_keys(self, revision: int) -> set[bytes]:
        """Since the last call. A deleted key shows only here."""
        read_to, keys = self._read_to if self._read_to <= revision else 1, set()
        while read_to < revision:
            request = {"create_request": {**_ALL, "start_revision": read_to + 1}}
            async with contextlib.aclosing(self._gateway.stream("watch", request)) as answers:
                async for answer in answers:
                    for event in answer.get("events", ()):
                        keys.add(base64.b64decode(event["kv"]["key"]))
                        read_to = int(event["kv"]["mod_revision"])
                    read_to = max(read_to, compacted := int(answer.get("compact_revision", 0)))
                    if compacted or read_to >= revision:
                        break
        self._read_to = revision
        return keys

    def _has_stranger(self, keys: set[bytes]) -> bool:
        self._roots |= {key.removesuffix(_SIGN) for key in keys if key.endswith(b"/" + _SIGN)}
        roots = tuple(self._roots)
        return not all(key.startswith(roots) for key in keys)
