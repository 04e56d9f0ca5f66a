"""A run's programs on one node: zip files named by their digest, and the folders made of them."""

import contextlib
import errno
import itertools
import logging
import zipfile
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path, PurePosixPath
from typing import NamedTuple

import xxhash

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.file_system import REPLACE, FileSystem
from lockstep.net.checked_files import checked_bundle, file_digest, read_chunks
from lockstep.protocol.bulk import BUNDLE_BYTES_MAX, CHUNK_BYTES, Chunk, Damaged
from lockstep.vault.rules import Urgency
from lockstep.vault.store.space import Space
from lockstep.vault.util import threads
from lockstep.vault.util.files import is_failing, remove_drafts, uncache

_FILES_MAX = 100_000
_PREPARED = "prepared"  # The folder of the inputs that only a run's start reads.
_ZIP_ERRORS = (zipfile.BadZipFile, zlib.error, EOFError, NotImplementedError, RuntimeError)

log = logging.getLogger(__name__)


class BadBundle(LockstepError):
    """The file arrived whole, but is not a zip file that is safe to unpack."""


class _Unpacking(NamedTuple):
    number: int
    files: dict[Path, bytes]  # With their digests.


class Bundles:
    def __init__(
        self,
        fs: FileSystem,
        folder: Path,
        make_folder: Callable[[Path], None],
        space: Space,
        on_loss: Callable[[], None],
    ) -> None:
        self._fs = fs
        self._folder = folder
        self._make_folder = make_folder
        self._space = space
        self._on_loss = on_loss
        self._checked: set[bytes] = set()
        self._doubted: set[bytes] = set()
        self._unpacked: dict[bytes, _Unpacking] = {}  # By this process: it did not fsync them.
        self._numbers = itertools.count(1)
        self._excused: set[bytes] = set()
        self._unpacking = threads.lock()
        self._fetching = threads.lock()
        self._arriving = threads.lock()
        self._expected = threads.condition()
        self._expecting = 0
        remove_drafts(fs, folder)

    def known(self, digest: bytes) -> bool:
        """Like `has`, without reading the file."""
        return digest in self._checked

    def exists(self, digest: bytes) -> bool:
        """Whether there is a file that no read has put in doubt. Unlike `has`, it reads none."""
        with contextlib.suppress(OSError):
            return digest not in self._doubted and self._fs.exists(self._zip(digest))
        return False

    def has(self, digest: bytes) -> bool:
        """Whether it can count on a copy."""
        with contextlib.suppress(OSError):
            if digest not in self._checked and self.is_sound(digest):
                self._fs.sync(self._folder)
                self._checked.add(digest)
        return digest in self._checked

    def is_sound(self, digest: bytes) -> bool:
        """Reads the file. Raises `OSError` if the disk does not tell."""
        try:
            is_sound = file_digest(self._zip(digest), self._fs) == digest
        except FileNotFoundError:
            return False
        except OSError:
            self._doubted.add(digest)
            raise
        (self._doubted.discard if is_sound else self._doubted.add)(digest)
        return is_sound

    def store(self, digest: bytes, chunks: Iterable[Chunk]) -> None:
        self._make_folder(self._folder)
        path = self._zip(digest)
        with self._arriving, contextlib.suppress(FileNotFoundError):
            self._fs.touch(path)  # Or `drop_others` could take the new file for the old.
        durable.replace_file(path, checked_bundle(chunks, digest), racing=True, fs=self._fs)
        try:
            with _opened(self._fs, path):
                self._checked.add(digest)
        except BadBundle:
            self._fs.remove(path)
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

    def fetch(self, digest: bytes, download: Callable[[], Iterable[Chunk]]) -> None:
        with self._fetching:
            if not self.has(digest):
                self._make_folder(self._folder)
                chunks = checked_bundle(download(), digest)
                durable.replace_file(self._zip(digest), chunks, fs=self._fs)

    @contextlib.contextmanager
    def read(self, digest: bytes) -> Iterator[tuple[int, Iterator[Chunk]]]:
        try:
            with self._fs.open(self._zip(digest)) as file:
                nbytes = self._fs.size(self._zip(digest))
                yield nbytes, checked_bundle(read_chunks(file, nbytes), digest)
        except (Damaged, OSError) as error:
            # The reader's own link may fail in here too.
            if isinstance(error, Damaged) or error.errno in (errno.ENOENT, errno.EIO):
                self._forget(digest, error)
            raise

    def read_back(self, digest: bytes) -> Iterator[int]:
        uncache(self._fs, self._zip(digest))
        with self.read(digest) as (_, chunks):
            yield from map(len, chunks)

    def drop_others(self, needed: Callable[[], set[bytes]], age_s: float) -> None:
        """Removes the other bundles, except for zip files that came in the last `age_s`."""
        with self._unpacking, self._arriving:
            digests = needed()  # Asked now, as a new one may just have come.
            self._unpacked = {d: files for d, files in self._unpacked.items() if d in digests}
            for path in self._fs.glob(self._folder, "[0-9a-f]" * 32 + "*"):
                if (digest := bytes.fromhex(path.name[:32])) in digests:
                    continue
                if not path.suffix:
                    self._fs.remove_folder(path)
                elif self._fs.age_s(path) > age_s:
                    self._checked.discard(digest)
                    self._fs.remove(path)

    def unpack(self, digest: bytes) -> tuple[Path, int]:
        """The folder, and the number of its unpacking.

        Raises `Damaged` if the zip file has gone bad, and forgets it.
        """
        target = self._folder / digest.hex()
        with self._unpacking:
            if digest in self._unpacked and not self._is_spoiled(digest):
                self._remove_bytecode(digest)
                return target, self._unpacked[digest].number
            self._unpacked.pop(digest, None)
            self._checked.discard(digest)
            if not self.has(digest):
                self._forget(digest, error := Damaged("the bundle does not match its checksum"))
                raise error
            self._fs.remove_folder(target)
            with _opened(self._fs, self._zip(digest)) as bundle:
                nbytes = sum(member.file_size for member in bundle.infolist())
                with self._space.taking(nbytes, Urgency.OLDEST):
                    self._fs.make_folder(target)
                    files: dict[Path, bytes] = {}
                    for member in bundle.infolist():
                        files |= self._extract(bundle, member, target)
            self._unpacked[digest] = _Unpacking(number := next(self._numbers), files)
        return target, number

    def altered(self, digest: bytes, number: int, with_prepared: bool) -> str:
        """Names a file that is no longer as that unpacking left it, if there is one."""
        target = self._folder / digest.hex()
        with self._unpacking:
            unpacking = self._unpacked.get(digest)
            if unpacking is None or unpacking.number != number:
                return "a file"
            for path, expected in unpacking.files.items():
                name = path.parts[len(target.parts) :]
                if (with_prepared or name[0] != _PREPARED) and not self._matches(path, expected):
                    return f"the file {path.name}"
            self._excused.discard(digest)
        return ""

    def excuses_failure(self, digest: bytes) -> bool:
        """Whether a program's files have gone bad. Not twice in a row: it may spoil them itself."""
        with self._unpacking:
            if digest in self._excused or not self._is_spoiled(digest):
                return False
            self._excused.add(digest)
            return True

    def _remove_bytecode(self, digest: bytes) -> None:
        """Python's and Numba's, which would run in place of the checked source."""
        for folder in {
            path.parent for path in self._unpacked[digest].files if path.suffix == ".py"
        }:
            for path in self._fs.glob(folder / "__pycache__", "*.*"):
                self._fs.remove(path)

    def _is_spoiled(self, digest: bytes) -> bool:
        files = self._unpacked[digest].files if digest in self._unpacked else {}
        with contextlib.suppress(OSError):
            return not all(itertools.starmap(self._matches, files.items()))
        return True

    def _matches(self, path: Path, expected: bytes) -> bool:
        with contextlib.suppress(FileNotFoundError):
            if file_digest(path, self._fs) == expected:
                return True
        log.warning("%s is damaged, so its bundle is unpacked again", path)
        return False

    def _extract(
        self, bundle: zipfile.ZipFile, member: zipfile.ZipInfo, path: Path
    ) -> dict[Path, bytes]:
        """Returns the digest of the file, if it is one."""
        for name in PurePosixPath(member.filename).parts:
            self._fs.make_folder(path)
            path /= name
        if member.is_dir():
            self._fs.make_folder(path)
            return {}
        mode, state = 0o777 if member.external_attr >> 16 & 0o100 else 0o666, xxhash.xxh3_128()
        with bundle.open(member) as source, self._fs.open(path, REPLACE, mode) as file:
            for offset in range(0, member.file_size, CHUNK_BYTES):
                state.update(chunk := source.read(CHUNK_BYTES))
                file.write_at(chunk, offset)
        return {path: state.digest()}

    def _zip(self, digest: bytes) -> Path:
        return self._folder / f"{digest.hex()}.zip"

    def _forget(self, digest: bytes, error: Exception) -> None:
        log.warning("dropped %s: %s", self._zip(digest), error)
        self._checked.discard(digest)
        self._doubted.add(digest)
        self._on_loss()


@contextlib.contextmanager
def _opened(fs: FileSystem, path: Path) -> Iterator[zipfile.ZipFile]:
    """`zipfile` gives no more bytes than a member declares."""
    try:
        with fs.open(path) as file, zipfile.ZipFile(file) as bundle:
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
        if isinstance(cause := error.__context__, OSError) and is_failing(cause):
            raise cause from None  # `zipfile` takes it for a sign of another format.
        raise BadBundle(f"the bundle is not a readable zip file: {error}") from None
