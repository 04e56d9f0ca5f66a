"""Writes an output folder, so that a crash at any moment leaves every step in it once, in order.

A step's files and its seal are durable before its line is appended. The last whole line is the
only cursor: whatever lies beyond it is written again. Steps that cannot be had are named in
gaps.json before any later line.
"""

import heapq
import itertools
import logging
import os
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Self

import msgspec

from lockstep import durable
from lockstep.errors import LockstepError
from lockstep.output import (
    aside,
    folder,
    joining,
    left_step,
    linked_files,
    losses,
    ownership,
    steering,
)
from lockstep.output.aside import Aside
from lockstep.output.due import Due
from lockstep.output.due import read as read_due
from lockstep.output.folder import NamedGap, Provenance, Seal
from lockstep.output.joining import Fill
from lockstep.output.ranks_files import RanksFiles
from lockstep.output.table import Table
from lockstep.output.whole_files import WholeFiles
from lockstep.protocol.result import Result
from lockstep.protocol.steering import Steering

log = logging.getLogger(__name__)

_LINES = (folder.SEALS, folder.RESULTS)  # In the order in which they are written.


class Output:
    """Holds the folder's lock while it is open. Opening only mends what a crash left."""

    last: Seal | None
    gaps: list[NamedGap]
    _after_gap: int | None  # The next step, while a gap follows the last line.

    def __init__(self, path: Path) -> None:
        self.path = path
        self._drafts = path / folder.DRAFTS
        self._due: Due | None = None
        self._is_due_noted = self._has_forgotten = False
        self._hold = ownership.Hold(path, ownership.Owner.RUN)
        try:
            self.provenance = folder.read_provenance(path)
            linked_files.claim(path)
            self._drafts.mkdir(exist_ok=True)
            aside.finish(path)
            self._find_cursor()
        except BaseException:
            self._hold.release()
            raise
        self.table = Table(path)
        self._made_of_parts = WholeFiles(path), RanksFiles(path)
        self._catch_up()
        self.take_left_step()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        if self.provenance or self.last:
            self._hold.release()
        else:
            self._hold.close()

    @property
    def next_step(self) -> int:
        if self._after_gap is not None:
            return self._after_gap
        if self.last:
            return self.last.step + 1
        return self.provenance.first_step if self.provenance else 0

    @property
    def chain(self) -> bytes | None:
        """The hash of the last result, which the next one must name."""
        if self._after_gap is not None:
            return self.hash_at(self._after_gap - 1)
        return bytes.fromhex(self.last.hash) if self.last else None

    def claim(self, provenance: Provenance) -> None:
        """What another run has left beyond the last line is moved aside first."""
        self.require_no_other_steering(provenance.steering or ())
        another = self.provenance and self.provenance.run != provenance.run
        if another and (moved := self.move_aside(self.next_step)):
            log.warning("%s", moved)
        if provenance != self.provenance:
            self.write_json(folder.PROVENANCE, provenance)
            durable.sync(self.path.absolute().parent)
            self.provenance = provenance

    def require_no_other_steering(self, wanted: Steering) -> None:
        """A new folder may have a steering.json only if its run is to be steered by that."""
        if self.provenance is None and steering.has_more(self.path, wanted):
            raise ownership.foreign(self.path / steering.NAME)

    def require_in_place(self) -> None:
        """Call it before any write, since writes go by path and the lock goes with the folder."""
        if not self._hold.is_in_place():
            raise LockstepError(f"{self.path} was moved or removed while Lockstep wrote to it")

    def write_json(self, name: str, value: object) -> None:
        self.require_in_place()
        text = msgspec.json.format(msgspec.json.encode(value), indent=2)
        durable.replace_file(self.path / name, text + b"\n")

    @property
    def due(self) -> Due:
        assert self.provenance is not None
        if self._due is None or self._due.run != self.provenance.run:
            self._due, self._is_due_noted = read_due(self.path, self.provenance), False
        return self._due

    def note_due(self, now: Due | None = None, **changes: Any) -> None:
        before = self.due
        now = msgspec.structs.replace(now or before, **changes)
        if now != before or not self._is_due_noted:
            self.write_json(folder.DUE, now)
            self._due, self._is_due_noted = now, True

    def append(self, batch: Sequence[tuple[Result, bytes]]) -> None:
        """Takes the next results with their hashes. A batch shares its waits for the disk.

        The files that a result only names need a `join` before.
        """
        assert [each.step - self.next_step for each, _ in batch] == list(range(len(batch)))
        self.name_gaps(self.gaps_before(self.next_step))
        seals = self._seal(batch)
        lines = [each.line for each, _ in batch]
        self._extend(folder.SEALS, [msgspec.json.encode(seal) for seal in seals])
        self._extend(folder.RESULTS, lines)
        self.last, self._after_gap = seals[-1], None
        self.require_in_place()
        self.table.extend(lines)
        self._catch_up()

    def join(self, result: Result, fill: Fill) -> None:
        """Writes the files that a result only names, or notes why it cannot."""
        if not result.joined:
            return
        drafts = self._drafts_for([*result.joined])
        try:
            trouble = fill(files := joining.on_disk(result, drafts))
            incomplete = files.incomplete
            self._place({name: each for name, each in drafts.items() if name not in incomplete})
        finally:
            for draft in drafts.values():
                draft.unlink(missing_ok=True)
        losses.note_files(self.path, result.step, trouble)

    def restore(self, result: Result, fill: Fill) -> None:
        """Writes the files that are not there, of a step whose line is. Then call `rejoin`."""
        absent = [name for name in (*result.files, *(result.joined or ())) if not self._has(name)]
        if any(name.startswith("files/") for name in absent) and not self._has_forgotten:
            self._forget_parts()
        self._write_files([each for each in result.files.items() if each[0] in absent])
        if joined := {name: each for name, each in (result.joined or {}).items() if name in absent}:
            self.join(msgspec.structs.replace(result, joined=joined), fill)
        else:
            losses.note_files(self.path, result.step, "")

    def take_left_step(self) -> None:
        """Once a local run's ranks have ended."""
        if left_step.join(self.path):
            self._forget_parts()
            self._catch_up(again=True)

    def rejoin(self) -> None:
        self._catch_up(again=self._has_forgotten)

    def _has(self, name: str) -> bool:
        return (self.path / name).is_file()

    def skip(self, gap: NamedGap) -> None:
        """Goes past the next steps."""
        assert gap.first == self.next_step
        self.name_gaps([*self.gaps_before(gap.first), gap])
        self._after_gap = gap.last + 1

    def gaps_before(self, step: int) -> list[NamedGap]:
        return [gap for gap in self.gaps if gap.last < step]

    def name_gaps(self, gaps: list[NamedGap]) -> None:
        self.require_in_place()
        if gaps != self.gaps:
            if gaps:
                self.write_json(folder.GAPS, gaps)
            else:
                (self.path / folder.GAPS).unlink(missing_ok=True)
                durable.sync(self.path)
            self.gaps = gaps

    def holes(self) -> list[range]:
        """The steps before the last line that have none. A crash can leave `gaps` with more."""
        if not self.provenance:
            return []
        steps = (folder.step_of(line) for line in folder.whole_lines(self.path / folder.RESULTS))
        there = [self.provenance.first_step - 1, *(step for step in steps if step is not None)]
        return [range(a + 1, b) for a, b in itertools.pairwise(there) if b > a + 1]

    def insert(self, results: Iterable[tuple[Result, bytes]]) -> None:
        """Takes results of `holes`, in order. Their lines all appear at once, in their places."""
        seals, lines = drafts = [self._drafts / Path(name).name for name in _LINES]
        with seals.open("wb") as seals_file, lines.open("wb") as lines_file:
            for each in results:
                seals_file.write(msgspec.json.encode(self._seal([each])[0]) + b"\n")
                lines_file.write(each[0].line + b"\n")
        self.require_in_place()
        if lines.stat().st_size:
            _require_chain(_merged(seals, self.path / folder.SEALS))
            self._forget_parts()
            for name, draft in zip(_LINES, drafts, strict=True):
                durable.replace_file(self.path / name, _merged(draft, self.path / name))
            self._find_cursor()
            self.table.rebuild()
            self._catch_up(again=True)
        for draft in drafts:
            draft.unlink()

    def move_aside(self, step: int) -> Aside | None:
        """Makes `step` the next one. Returns where it and the later ones went, if it had any."""
        self.require_in_place()
        if self.provenance is None:
            return None
        if not ((self.last and self.last.step >= step) or aside.has_traces(self.path, step)):
            return None
        aside.begin(self.path, self.provenance, max(step, self.provenance.first_step))
        moved = aside.finish(self.path)
        self._find_cursor()
        self.name_gaps(self.gaps_before(step))
        if self.due.steps is not None:
            self.note_due(steps=None, snapshot=None)
        self.table = Table(self.path)
        self._catch_up(again=True)
        versions = tuple(each for each in self.provenance.versions if each.from_step < step)
        if versions:
            self.claim(msgspec.structs.replace(self.provenance, versions=versions))
        return moved

    def hash_at(self, step: int) -> bytes | None:
        """The hash of a step's result, if the folder has it."""
        known = self.seal_at(step) or next((gap for gap in self.gaps if gap.last == step), None)
        return bytes.fromhex(known.hash) if known and known.hash else None

    def seal_at(self, step: int) -> Seal | None:
        is_there = self.last and step <= self.last.step
        text = folder.line_of(self.path, step, folder.SEALS) if is_there else None
        return msgspec.json.decode(text, type=Seal) if text else None

    def _forget_parts(self) -> None:
        for each in self._made_of_parts:
            each.forget()
        self._has_forgotten = True

    def _catch_up(self, again: bool = False) -> None:
        for each in self._made_of_parts:
            each.catch_up(again)
        self._has_forgotten = False

    def _seal(self, batch: Sequence[tuple[Result, bytes]]) -> list[Seal]:
        self._write_files([entry for each, _ in batch for entry in each.files.items()])
        return [Seal.of(*each) for each in batch]

    def _write_files(self, files: list[tuple[str, bytes]]) -> None:
        """No reader sees half a file, or a later step's file before an earlier one's."""
        drafts = self._drafts_for([name for name, _ in files])
        for name, data in files:
            durable.begin_file(drafts[name], data)
        self._place(drafts)

    def _drafts_for(self, names: list[str]) -> dict[str, Path]:
        for name in names:
            if not folder.FILE_NAME.fullmatch(name):
                raise LockstepError(f"a result names the file {name!r}, which is not allowed")
        self._require_places({(self.path / name).parent for name in names})
        return {name: folder.draft_for(self.path, name, str(n)) for n, name in enumerate(names)}

    def _place(self, drafts: dict[str, Path]) -> None:
        parents = {(self.path / name).parent for name in drafts}
        for parent in parents:
            if not parent.exists():
                parent.mkdir()
                durable.sync(self.path)
        for draft in drafts.values():
            durable.sync(draft)
        self._require_places(parents)
        for name, draft in drafts.items():
            draft.replace(self.path / name)
        for parent in parents:
            durable.sync(parent)

    def _require_places(self, places: Iterable[Path]) -> None:
        self.require_in_place()
        for place in places:
            linked_files.require_own(place)

    def _extend(self, name: str, lines: list[bytes]) -> None:
        self.require_in_place()
        path, end = self.path / name, self._ends[name]
        text = b"\n".join([*lines, b""])
        with path.open("ab") as file:
            if file.tell() < end:
                raise LockstepError(
                    f"{path} was cut while Lockstep wrote to it: repeat the command, "
                    "and the steps that it lacks are fetched again"
                )
            if file.tell() > end:
                file.truncate(end)
            file.write(text)
            file.flush()
            os.fdatasync(file.fileno())
        if end == 0:
            durable.sync(path.parent)
        self._ends[name] += len(text)

    def _find_cursor(self) -> None:
        self.last = self._after_gap = None
        self.gaps = folder.read_gaps(self.path)
        self._ends = {folder.RESULTS: 0, folder.SEALS: 0}
        line, end = next(folder.lines_backwards(self.path / folder.RESULTS), (b"", 0))
        if not end:
            return
        step = folder.step_of(line)
        for text, seal_end in folder.lines_backwards(self.path / folder.SEALS):
            if step is not None and folder.step_of(text) == step:
                self.last = msgspec.json.decode(text, type=Seal)
                self._ends = {folder.RESULTS: end, folder.SEALS: seal_end}
                break
        if self.last is None or self.last.line != folder.checksum(line):
            raise LockstepError(
                f"the last line of {self.path / folder.RESULTS} is not one that Lockstep wrote: "
                "remove that line, and its step is fetched again"
            )
        if passed := [gap.last for gap in self.gaps if gap.hash and gap.last > self.last.step]:
            self._after_gap = max(passed) + 1


def mend(path: Path) -> None:
    """Makes again what the folder's other files can give, unless a writer is at it."""
    with suppress(ownership.InUse), Output(path) as output:
        output.table.catch_up()


def fence(path: Path) -> None:
    """Makes the lock and the open files of an earlier writer harmless, by copying the files."""
    lines = [path / name for name in (folder.RESULTS, folder.VALUES)]
    for each in [*lines, *(path / folder.HIDDEN).rglob("*")]:
        if each.is_file() and not each.match(durable.DRAFTS):
            with each.open("rb") as file:
                durable.replace_file(each, file)


def _merged(*paths: Path) -> Iterator[bytes]:
    """The files' lines in step order. Of several for one step, the first file's counts."""
    numbered = (((folder.step_of(line), line) for line in folder.whole_lines(p)) for p in paths)
    sound = (((step, line) for step, line in lines if step is not None) for lines in numbered)
    merged = heapq.merge(*sound, key=lambda each: each[0])
    for _, same in itertools.groupby(merged, lambda each: each[0]):
        yield next(same)[1] + b"\n"


def _require_chain(lines: Iterable[bytes]) -> None:
    for before, seal in itertools.pairwise(msgspec.json.decode(line, type=Seal) for line in lines):
        if seal.step == before.step + 1 and seal.previous != before.hash:
            raise LockstepError(
                f"the run's step {seal.step} does not follow from the folder's step before it: "
                "use an empty folder"
            )
