"""A run's programs on one node: zip files named by their digest, and the folders made of them."""

import contextlib
import errno
import logging
import os
import shutil
import threading
import time
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path, PurePosixPath

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.net.checked_files import checked_bundle, file_digest, read_chunks
from lockstep.protocol.bulk import BUNDLE_BYTES_MAX, Chunk, Damaged
from lockstep.vault.rules import Urgency
from lockstep.vault.store.space import Space
from lockstep.vault.util.files import uncache

_FILES_MAX = 100_000
_ZIP_ERRORS = (zipfile.BadZipFile, zlib.error, EOFError, NotImplementedError, RuntimeError)

log = logging.getLogger(__name__)


class BadBundle(LockstepError):
    """The file arrived whole, but is not a zip file that is safe to unpack."""


class Bundles:
    def __init__(
        self,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
        on_loss: Callable[[], None],
    ) -> None:
        self._folder = folder
        self._make_folder = make_folder
        self._space = space
        self._on_loss = on_loss
        self._checked: set[bytes] = set()
        self._unpacked: set[bytes] = set()  # By this process: unpacked files are not fsynced.
        self._unpacking = threading.Lock()
        self._fetching = threading.Lock()
        self._arriving = threading.Lock()
        self._expected = threading.Condition()
        self._expecting = 0
        for path in folder.glob(durable.DRAFTS):
            path.unlink()

    def known(self, digest: bytes) -> bool:
        """Like `has`, without reading the file."""
        return digest in self._checked

    def exists(self, digest: bytes) -> bool:
        """Unlike `has`, it never reads the file."""
        return self._zip(digest).exists()

    def has(self, digest: bytes) -> bool:
        if digest not in self._checked:
            with contextlib.suppress(OSError):
                if file_digest(self._zip(digest)) == digest:
                    durable.sync(self._folder)
                    self._checked.add(digest)
        return digest in self._checked

    def store(self, digest: bytes, chunks: Iterable[Chunk]) -> None:
        self._make_folder(self._folder)
        with self._arriving, contextlib.suppress(FileNotFoundError):
            os.utime(self._zip(digest))  # Or `drop_others` could take the new file for the old.
        durable.replace_file(self._zip(digest), checked_bundle(chunks, digest), racing=True)
        try:
            with _opened(self._zip(digest)):
                self._checked.add(digest)
        except BadBundle:
            self._zip(digest).unlink()
            raise

    @contextlib.contextmanager
    def expecting(self) -> Iterator[None]:
        """For the time in which this node looks for a bundle."""
        with self._expected:
            self._expecting += 1
        try:
            yield
        finally:
            with self._expected:
                self._expecting -= 1
                self._expected.notify_all()

    def is_coming(self, digest: bytes, wait_s: float) -> bool:
        """Waits for the bundle, even if the search has yet to begin. True if that goes on."""
        with self._expected:
            came = self._expected.wait_for(lambda: self.known(digest), wait_s)
            return not came and self._expecting > 0

    def fetch(self, digest: bytes, download: Callable[[Path], None]) -> None:
        with self._fetching:
            if not self.has(digest):
                self._make_folder(self._folder)
                download(self._zip(digest))

    @contextlib.contextmanager
    def read(self, digest: bytes) -> Iterator[tuple[int, Iterator[Chunk]]]:
        try:
            with self._zip(digest).open("rb") as file:
                nbytes = self._zip(digest).stat().st_size
                yield nbytes, checked_bundle(read_chunks(file, nbytes), digest)
        except (Damaged, OSError) as error:
            # The reader's own link may fail in here too.
            if isinstance(error, Damaged) or error.errno in (errno.ENOENT, errno.EIO):
                self._forget(digest, error)
            raise

    def read_back(self, digest: bytes) -> Iterator[int]:
        uncache(self._zip(digest))
        with self.read(digest) as (_, chunks):
            yield from map(len, chunks)

    def drop_others(self, needed: Callable[[], set[bytes]], age_s: float) -> None:
        """Removes the other bundles, except for zip files that came in the last `age_s`."""
        with self._unpacking, self._arriving:
            self._unpacked &= (digests := needed())  # Asked now, as a new one may just have come.
            for path in self._folder.glob("[0-9a-f]" * 32 + "*"):
                if (digest := bytes.fromhex(path.name[:32])) in digests:
                    continue
                if path.is_dir():
                    shutil.rmtree(path, ignore_errors=True)
                elif time.time() - path.stat().st_mtime > age_s:
                    self._checked.discard(digest)
                    path.unlink()

    def unpack(self, digest: bytes) -> Path:
        """Raises `Damaged` if the zip file has gone bad, and forgets it."""
        target = self._folder / digest.hex()
        with self._unpacking:
            if digest in self._unpacked:
                return target
            self._checked.discard(digest)
            if not self.has(digest):
                self._forget(digest, error := Damaged("the bundle does not match its checksum"))
                raise error
            shutil.rmtree(target, ignore_errors=True)
            with _opened(self._zip(digest)) as bundle:
                nbytes = sum(member.file_size for member in bundle.infolist())
                with self._space.taking(nbytes, Urgency.OLDEST):
                    target.mkdir()
                    for member in bundle.infolist():
                        path = Path(bundle.extract(member, target))
                        if member.external_attr >> 16 & 0o100:
                            path.chmod(0o755)
            self._unpacked.add(digest)
        return target

    def _zip(self, digest: bytes) -> Path:
        return self._folder / f"{digest.hex()}.zip"

    def _forget(self, digest: bytes, error: Exception) -> None:
        log.warning("dropped %s: %s", self._zip(digest), error)
        self._checked.discard(digest)
        self._on_loss()


@contextlib.contextmanager
def _opened(path: Path) -> Iterator[zipfile.ZipFile]:
    """`zipfile` makes no links, and writes no more than a member declares."""
    try:
        with zipfile.ZipFile(path) as bundle:
            members = bundle.infolist()
            if len(members) > _FILES_MAX:
                raise BadBundle(f"the bundle has over {_FILES_MAX:,} files")
            if sum(member.file_size for member in members) > BUNDLE_BYTES_MAX:
                raise BadBundle(f"the bundle unpacks to over {BUNDLE_BYTES_MAX:,} bytes")
            for member in members:
                name = PurePosixPath(member.filename)
                if name.is_absolute() or ".." in name.parts or not name.parts:
                    raise BadBundle(f"the bundle's file {member.filename!r} lies outside it")
            yield bundle
    except (*_ZIP_ERRORS, ValueError) as error:
        raise BadBundle(f"the bundle is not a readable zip file: {error}") from None
