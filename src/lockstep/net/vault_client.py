"""Blocking access to one node's vault: results, bundles, logs and checkpoints.

`OSError` means that the link failed, and `Unavailable` that this vault cannot help: try another
store. Any other `LockstepError` is final. After an exception or a `follow`, open a new client.
"""

import itertools
import os
import socket
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Self, TypeVar

import msgspec

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.net import tls
from lockstep.net.checked_files import (
    checked_bundle,
    copy_head,
    file_digest,
    read_chunks,
    read_manifest,
)
from lockstep.net.credentials import Credential, Identity, Role, identity_of
from lockstep.net.frames import Channel, Codec, ProtocolError
from lockstep.protocol import bulk
from lockstep.protocol.bulk import CHUNK_BYTES, Alive, Chunk, Damaged, LogPart, Manifest, Verdict
from lockstep.protocol.record import Copy, Key, Member

T = TypeVar("T")

DISK_TIMEOUT_S = 600.0
"""For replies that wait until a large file has been fsynced or checked."""

_KEYS_PER_REQUEST = 4096  # A user's request has a limit.
_REPLIES: Codec[bulk.Reply] = Codec(bulk.Reply)


class Unavailable(LockstepError):
    """This vault lacks what was asked for, or has no room. Another one may do."""


class VaultClient:
    """One link, for one thread."""

    def __init__(
        self,
        credential: Credential,
        member: Member,
        timeout_s: float = 10.0,
        connect_s: float = 0.0,
    ) -> None:
        self.member = member
        self.is_unsure = False  # It could not tell whether it has something that it was asked for.
        self._timeout_s = timeout_s
        connection, self.peer = self._connect(credential, connect_s)
        self._channel = Channel(connection, _REPLIES)
        try:
            check_welcome(self._channel.receive(), member)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._channel.close()

    def follow(self, run: str, step: int) -> Iterator[bytes | Alive]:
        """Yields the packed result of each step from `step` on, once it is published.

        Never ends by itself. While there is no new result, it yields an `Alive` each second.
        """
        for item in self.follow_copies(run, step):
            yield item if isinstance(item, Alive) else item[1]

    def follow_copies(self, run: str, step: int) -> Iterator[tuple[Key, bytes] | Alive]:
        """Like `follow`, with each result's key, which says which attempt made it."""
        self._send(bulk.Follow(run, step))
        while True:
            reply = self._channel.receive()
            if isinstance(reply, Alive):
                yield reply
            else:
                manifest = self._expect(bulk.Found, reply).manifest
                yield manifest.key, self._whole(manifest)

    def result(self, run: str, step: int) -> bytes:
        """One published result, packed."""
        self._send(bulk.GetResult(run, step))
        return self._whole(self._expect(bulk.Found).manifest)

    def copies(self, keys: list[Key]) -> Iterator[tuple[Manifest, bytes]]:
        """Those of `keys` that this vault has, each whole in memory."""
        return ((manifest, self._whole(manifest)) for manifest, _ in self.open_copies(keys))

    def open_copies(
        self, keys: list[Key], with_bytes: bool = True
    ) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        """Those of `keys` that this vault has. Read all chunks of each, and check them."""
        request = bulk.GetCopies if with_bytes else bulk.GetHeads
        for at in range(len(keys)):
            if at % _KEYS_PER_REQUEST == 0:
                self._send(request(keys[at : at + _KEYS_PER_REQUEST]))
            reply = self._channel.receive()
            if isinstance(reply, bulk.Lacking):
                self.is_unsure |= reply.is_unsure
            else:
                manifest = self._expect(bulk.Found, reply).manifest
                yield manifest, self._chunks(manifest.nbytes * with_bytes)

    def vouch(self, keys: list[Key]) -> list[Key]:
        """Those of `keys` of which this vault is a home, with a good copy."""
        self._send(bulk.Vouch(keys))
        return [key for key in keys if self._expect(bulk.Vouched).good]

    def echo(self, nbytes: int) -> None:
        """Sends so many bytes, and gets as many back."""
        self._send(bulk.Echo(nbytes))
        self._channel.socket.sendall(bytes(nbytes))
        self._expect(bulk.Echoed)
        for _ in self._chunks(nbytes):
            pass

    def read_log(self, run: str, log: str, offset: int = 0) -> LogPart:
        """Up to 1 MiB of one of `bulk.LOGS`. Go on from its `end` until it is empty."""
        self._send(bulk.ReadLog(run, log, offset))
        return self._expect(LogPart)

    def upload_bundle(self, run: str, path: Path) -> bytes:
        """Returns the zip file's digest once the vault has fsynced it."""
        digest = file_digest(path)
        with path.open("rb") as file:
            nbytes = os.fstat(file.fileno()).st_size
            self.upload(bulk.PutBundle(run, digest, nbytes), read_chunks(file, nbytes), str(path))
        return digest

    def download_bundle(self, run: str, digest: bytes, path: Path) -> None:
        chunks = self.open_bundle(run, digest)
        with self._checking():
            durable.replace_file(path, checked_bundle(chunks, digest))

    def open_bundle(self, run: str, digest: bytes, patient: bool = False) -> Iterator[Chunk]:
        """The caller reads all its chunks, and checks them."""
        self._send(bulk.GetBundle(run, digest, patient))
        while isinstance(reply := self._channel.receive(), Alive):
            pass
        return self._chunks(self._expect(bulk.Bundle, reply).nbytes)

    def download_copy(self, key: Key, path: Path) -> Copy:
        """Writes a copy to a checksummed, fsynced file, in a folder that is itself a draft."""
        manifest, chunks = self.open_copy(key)
        path.unlink(missing_ok=True)  # What a download from another node left.
        with self._checking():
            data = itertools.chain([copy_head(manifest)], manifest.checked(chunks))
            durable.write_file(path, data)
        return manifest.copy

    def open_copy(self, key: Key) -> tuple[Manifest, Iterator[Chunk]]:
        """A copy of any size. The caller reads all its chunks, and checks them."""
        self._send(bulk.GetCopies([key]), DISK_TIMEOUT_S)
        manifest = self._expect(bulk.Found).manifest
        self._channel.socket.settimeout(self._timeout_s)
        return manifest, self._chunks(manifest.nbytes)

    def upload_copy(self, run: str, path: Path) -> Copy:
        """Stores a file from `download_copy` as generation 0 of a run that is uploading."""
        with path.open("rb") as file:
            old = read_manifest(file)
            key = msgspec.structs.replace(old.key, run=run, generation=0)
            manifest = Manifest(key, old.blobs)
            self._send(bulk.BeginCheckpoint(run), DISK_TIMEOUT_S)
            self._expect(bulk.Wanted)
            self.upload(bulk.PutCopy(manifest), read_chunks(file, manifest.nbytes), str(path))
        return manifest.copy

    def upload(self, request: bulk.Request, chunks: Iterable[Chunk], name: str) -> None:
        """Errors call what is uploaded `name`."""
        self._send(request, DISK_TIMEOUT_S)
        if self._expect(bulk.Wanted).each[0]:
            for chunk in chunks:
                self._channel.socket.sendall(chunk)
        match self._expect(bulk.Verdicts).each[0]:
            case Verdict.CORRUPT:
                raise Damaged(f"{name} is damaged: it does not match its checksum")
            case Verdict.FENCED:
                raise LockstepError(f"the run no longer takes {name}")
            case Verdict.FULL:
                raise Unavailable(f"node {self.member.name} has no room for {name}")
            case Verdict.DISK_ERROR:
                raise Unavailable(f"the disk of node {self.member.name} could not store {name}")

    def _connect(self, credential: Credential, connect_s: float) -> tuple[socket.socket, Identity]:
        host, port = self.member.host, self.member.vault_port
        connection = tls.connect(credential, host, port, Role.NODE, self._timeout_s, connect_s)
        return connection, identity_of(connection)

    def _send(self, request: bulk.Request, timeout_s: float = 0.0) -> None:
        self._channel.socket.settimeout(max(timeout_s, self._timeout_s))
        self._channel.send(request)

    def _expect(self, kind: type[T], reply: bulk.Reply | None = None) -> T:
        reply = reply or self._channel.receive()
        if isinstance(reply, bulk.Lacking):
            self.is_unsure |= reply.is_unsure
            raise Unavailable(f"node {self.member.name} {reply.reason}")
        if isinstance(reply, bulk.Refused):
            raise LockstepError(reply.reason)
        if not isinstance(reply, kind):
            raise ProtocolError(f"node {self.member.name} sent {type(reply).__name__} out of turn")
        return reply

    def _chunks(self, nbytes: int) -> Iterator[Chunk]:
        for start in range(0, nbytes, CHUNK_BYTES):
            chunk = memoryview(bytearray(min(CHUNK_BYTES, nbytes - start)))
            self._channel.receive_into(chunk)
            yield chunk

    def _whole(self, manifest: Manifest) -> bytes:
        with self._checking():
            return b"".join(manifest.checked(self._chunks(manifest.nbytes)))

    @contextmanager
    def _checking(self) -> Iterator[None]:
        try:
            yield
        except Damaged as error:
            raise Unavailable(f"from node {self.member.name}, {error}") from None


def check_welcome(reply: bulk.Reply, member: Member) -> None:
    if isinstance(reply, bulk.Refused):
        raise LockstepError(reply.reason)
    if reply != bulk.Welcome(member.name):
        raise ProtocolError(f"expected the vault of node {member.name}, but met {reply}")
