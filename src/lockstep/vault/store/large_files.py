"""An archive's large copies. Each is a file, so that it passes through memory in chunks."""

import contextlib
import os
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from lockstep.file_system import CREATE, FileSystem
from lockstep.net.checked_files import copy_head, read_chunks, read_manifest
from lockstep.protocol.bulk import Chunk, Damaged, Manifest, describe
from lockstep.protocol.record import Key
from lockstep.vault.store.interface import Missing, Unreadable
from lockstep.vault.util.files import is_failing, remove_drafts, uncache


class Draft:
    """A large copy on its way in. It holds no descriptor, as a batch may have hundreds."""

    def __init__(self, fs: FileSystem, path: Path, manifest: Manifest) -> None:
        self.path = path
        self.manifest = manifest
        self._fs = fs
        head = copy_head(manifest)
        self.data_offset = self._written = len(head)
        try:
            with fs.open(path, CREATE) as file:
                file.allocate(0, len(head) + manifest.nbytes)
                file.write_at(head, 0)
        except OSError:
            self.release()
            raise

    def write(self, chunk: Chunk) -> None:
        with self._fs.open(self.path, os.O_RDWR) as file:
            file.write_at(chunk, self._written)
            file.uncache(self._written, len(chunk))  # Starts the write to disk.
        self._written += len(chunk)

    def release(self) -> None:
        with contextlib.suppress(OSError):
            self._fs.remove(self.path)


class LargeFiles:
    def __init__(self, fs: FileSystem, folder: Path, make_folder: Callable[[Path], None]) -> None:
        """Drafts lie in `folder` itself, so that finding a crash's remains lists few names."""
        self._fs = fs
        self._folder = folder
        self._make_folder = make_folder
        self._made = False
        remove_drafts(fs, folder)

    def draft(self, manifest: Manifest) -> Draft:
        if not (self._made and self.exist()):
            self._make_folder(self._folder)
            self._make_folder(self._folder / "large")
            self._made = True
        return Draft(self._fs, self._folder / f"{os.urandom(8).hex()}.partial", manifest)

    def commit(self, drafts: Sequence[Draft]) -> None:
        """Gives their names to drafts that are synced."""
        for draft in drafts:
            self._fs.rename(draft.path, self._path(draft.manifest.key))
        if drafts:
            self._fs.sync(self._folder / "large")

    @contextlib.contextmanager
    def read(self, key: Key) -> Iterator[tuple[Manifest, Iterator[Chunk]]]:
        """Raises `Damaged`, at the latest after the last chunk."""
        with contextlib.ExitStack() as stack:
            with _unreadable_is_damaged(key):
                file = stack.enter_context(self._fs.open(self._path(key)))
                manifest = read_manifest(file)
            if manifest.key != key:
                raise Damaged(f"{file.name} is not {describe(key)}")

            def chunks() -> Iterator[Chunk]:
                with _unreadable_is_damaged(key):
                    yield from read_chunks(file, manifest.nbytes)

            yield manifest, manifest.checked(chunks())

    def mapped(self, manifest: Manifest) -> memoryview:
        """A copy's bytes, in the page cache."""
        with self._fs.open(self._path(manifest.key)) as file:
            pages = file.map()
        return pages[len(pages) - manifest.nbytes :]

    def exist(self) -> bool:
        return self._fs.exists(self._folder / "large")

    def nbytes(self, key: Key) -> int:
        """0 if there is no such file."""
        try:
            return self._fs.size(self._path(key))
        except FileNotFoundError:
            return 0

    def total_bytes(self) -> int:
        total = 0
        for path in self._fs.glob(self._folder / "large", "*"):
            with contextlib.suppress(OSError):
                total += self._fs.size(path)
        return total

    def uncache(self, key: Key) -> None:
        uncache(self._fs, self._path(key))

    def remove(self, key: Key) -> None:
        self._fs.remove(self._path(key))

    def _path(self, key: Key) -> Path:
        return self._folder / "large" / f"{key.step}-{key.partition}-{key.generation}"


@contextlib.contextmanager
def _unreadable_is_damaged(key: Key) -> Iterator[None]:
    try:
        yield
    except FileNotFoundError:
        raise Missing(key) from None
    except OSError as error:
        if not is_failing(error):  # Such as a lack of descriptors, which says nothing of the file.
            raise
        raise Unreadable(key, error) from None
