"""written/, for a gang that ran on a cluster: the changes that its results have, in their order.

Those are the record. A file that does not come out with its checksum is made again from them all.
"""

import json
import logging
import os
from collections import defaultdict
from pathlib import Path, PurePath

import msgspec
import xxhash
from msgspec import Struct

from lockstep import durable
from lockstep.output import folder
from lockstep.protocol import file_changes
from lockstep.protocol.file_changes import Change

log = logging.getLogger(__name__)


class _Progress(Struct):
    step: int = -1
    names: set[str] = set()  # The other files in the folder are the user's.
    format: int = 1


class _Made:
    """Some files in memory, as the changes so far have left them."""

    def __init__(self) -> None:
        self.contents = defaultdict[str, bytearray](bytearray)
        self.last: dict[str, Change] = {}

    def is_right(self, name: str) -> bool:
        return self.last[name].digest in (b"", xxhash.xxh3_128_digest(self.contents[name]))


class RanksFiles:
    def __init__(self, out: Path) -> None:
        self._out, self._folder = out, out / folder.WRITTEN
        self._warned: set[str] = set()
        try:
            self._progress = msgspec.convert(
                json.loads((out / folder.APPLIED).read_text()), _Progress
            )
        except (OSError, ValueError):
            self._progress = _Progress()

    def catch_up(self, again: bool = False) -> None:
        """With results.jsonl. `again` is for when that has changed other than at its end."""
        progress, last = self._progress, folder.last_step(self._out)
        again |= last < progress.step or (bool(progress.names) and not self._folder.exists())
        made = self._make(-1 if again else progress.step)
        if wrong := {name for name in made.last if not made.is_right(name)} - self._warned:
            anew = self._make(-1, wrong)
            made.contents |= anew.contents
        stale = progress.names - made.last.keys() if again and self._has_all_changes() else set()
        for name in sorted(stale.union(n for n, each in made.last.items() if not each.digest)):
            self._remove(name)
        for name in sorted(name for name, each in made.last.items() if each.digest):
            if made.is_right(name):
                self._write(name, made, last)
            elif name not in self._warned:
                self._warned.add(name)
                log.warning("%s/%s lacks steps that this folder has not", folder.WRITTEN, name)
        progress.step = last
        if made.last or stale or (again and progress.names):
            self._note_progress()

    def forget(self) -> None:
        """Before an earlier step gets its changes, so that no crash leaves those out."""
        self._progress.step = -1
        if (self._out / folder.APPLIED).exists():
            self._note_progress()

    def _note_progress(self) -> None:
        fields = msgspec.structs.asdict(self._progress) | {"names": sorted(self._progress.names)}
        durable.replace_file(self._out / folder.APPLIED, json.dumps(fields).encode())

    def _make(self, after: int, only: set[str] | None = None) -> _Made:
        made = _Made()
        for path in self._files_of_changes(after):
            try:
                changes = [*file_changes.read(path.read_bytes())]
            except (FileNotFoundError, ValueError):
                continue  # The checksums show what that has cost.
            for change, data in changes:
                name = PurePath(os.fsdecode(change.name))
                if name.is_absolute() or ".." in name.parts or (only and str(name) not in only):
                    continue
                if after >= 0 and str(name) not in made.last and self._path(str(name)).is_file():
                    made.contents[str(name)] += self._path(str(name)).read_bytes()
                file_changes.apply(change, data, made.contents[str(name)])
                made.last[str(name)] = change
        return made

    def _files_of_changes(self, after: int) -> list[Path]:
        found = []
        for line, _ in folder.lines_backwards(self._out / folder.RESULTS):
            if (step := folder.step_of(line)) is not None and step <= after:
                break
            if step is not None and file_changes.VALUE.encode() in line:
                name = str(json.loads(line).get(file_changes.VALUE))
                if folder.FILE_NAME.fullmatch(name) and name.endswith(file_changes.SUFFIX):
                    found.append(self._out / name)
        return found[::-1]

    def _has_all_changes(self) -> bool:
        return all(path.exists() for path in self._files_of_changes(-1))

    def _path(self, name: str) -> Path:
        return self._folder / name

    def _remove(self, name: str) -> None:
        if name in self._progress.names:
            self._progress.names.remove(name)
            self._path(name).unlink(missing_ok=True)

    def _write(self, name: str, made: _Made, step: int) -> None:
        path, content = self._path(name), made.contents[name]
        is_ours = name in self._progress.names or (path.is_file() and path.read_bytes() == content)
        in_the_way = [each for each in PurePath(name).parents if self._path(str(each)).is_file()]
        for each in [*map(str, in_the_way), *[name] * (path.is_dir() or not is_ours)]:
            if os.path.lexists(old := self._path(each)):
                old.rename(f"{old}.before-step-{step}-{os.urandom(2).hex()}")
        path.parent.mkdir(parents=True, exist_ok=True)
        durable.replace_file(path, bytes(content))
        if made.last[name].is_executable:
            path.chmod(path.stat().st_mode | 0o100)
        self._progress.names.add(name)
        self._warned.discard(name)
