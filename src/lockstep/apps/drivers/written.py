"""Lets a repeated set-up find the files that the first one found, and leave no trace in them.

The gang gives each start the working folder of the last saved step. It is set aside meanwhile.
"""

import contextlib
import ctypes
import filecmp
import gc
import io
import os
import shutil
import sys
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

import lockstep
from lockstep.apps.drivers import processes
from lockstep.apps.drivers.outside import Outside, Saved, move_back

_OURS = (".lockstep", ".ranks-")


class Written:
    """All ranks make the same calls. The first on a node looks after its working folder."""

    def __init__(
        self, rank: lockstep.Rank, saved: list[Saved], of_all_ranks: Callable[[Any], list[Any]]
    ) -> None:
        self._rank, self._of_all_ranks = rank, of_all_ranks
        self._folder = rank.working_folder if rank.number == rank.beside[0] else None
        self._outside = Outside(rank, saved)
        self._spare: Path | None = None
        self._kept: set[Path] = set()  # What the saved step has.
        self._inherited: set[str] = set()  # A pool's workers have these open, and do not use them.

    def begin_set_up(self) -> None:
        if self._rank.first_step:
            self._set_aside()
            self._outside.set_aside()
            self._of_all_ranks(None)
        sys.addaudithook(self._outside.note)

    def end_set_up(self) -> None:
        """Puts back what was set aside. An open file keeps its descriptor."""
        streams, descriptors = flush(), processes.at_their_ends()
        self._inherited = own = processes.paths_in_use([os.getpid()])
        # Another program would go on to write these from its own place in them.
        placed = processes.files_written_by(processes.descendants(), are_placed=True) - own
        found = self._of_all_ranks((self._outside.has_spares, self._in_use(), placed))
        held, busy = ({path for each in found for path in each[at]} for at in (1, 2))
        self._put_back(held, busy)
        self._outside.end_set_up()
        for number in (number for number, each in enumerate(found) if each[0]):
            if number == self._rank.number:
                self._outside.put_back(held, busy)
            self._of_all_ranks(None)
        if self._rank.first_step:
            self._of_all_ranks(None)
            for descriptor in descriptors:  # Also one that a calculator holds.
                os.lseek(descriptor, 0, os.SEEK_END)
            for stream in (each for each in streams if each.fileno() in descriptors):
                stream.seek(0, os.SEEK_END)

    def remove_traces(self) -> None:
        """Once the variables are back: what only this set-up has made, unless it is in use."""
        if not self._rank.first_step:
            return
        used = {path for each in self._of_all_ranks(self._in_use()) for path in each}
        for path in sorted(_below(self._folder), reverse=True) if self._folder else ():
            if path not in self._kept and str(path) not in used and not path.is_socket():
                with contextlib.suppress(OSError):  # A folder keeps such a file.
                    path.rmdir() if _is_folder(path) else path.unlink()
        self._of_all_ranks(None)

    def give_up(self) -> None:
        """If the set-up has failed. The other ranks may not be waiting."""
        if self._outside.is_setting_up:
            flush()
            self._put_back(set(), set())
            self._outside.end_set_up()
            if self._outside.has_spares:
                self._outside.put_back(set(), set())

    def settle(self) -> None:
        """At the end of a step. No rank writes from here on."""
        flush()
        self._of_all_ranks(None)

    def end_step(self, is_last: bool) -> Saved:
        """Later ranks find the files as they are now, without what follows the loop."""
        saved = self._outside.state()
        if self._folder and is_last:
            self._rank.mark_files()
        self._of_all_ranks(None)
        return saved

    def _in_use(self) -> set[str]:
        others = processes.paths_in_use(processes.descendants()) - self._inherited
        return others | processes.paths_in_use([os.getpid()])

    def _put_back(self, held: set[str], busy: set[str]) -> None:
        if (spare := self._spare) and self._folder:
            self._spare = None
            _merge(spare, self._folder, held, busy)
            shutil.rmtree(spare)

    def _set_aside(self) -> None:
        if not (self._folder and (program := lockstep.unzipped_bundle().program)):
            return
        self._kept = {*_below(self._folder)}
        self._spare = self._folder.with_name(".ranks-set-up")  # It goes with the launch.
        self._spare.mkdir()
        _make_like(program, self._folder, self._spare)


def flush() -> Collection[Any]:
    """Returns Python's files that are open for writing, each after the one that it wraps."""
    kinds = io.FileIO, io.BufferedWriter, io.BufferedRandom, io.TextIOWrapper
    streams, found = [each for each in gc.get_objects() if type(each) in kinds], []
    for each in sorted(streams, key=lambda each: kinds.index(type(each))):
        with contextlib.suppress(ValueError, OSError):  # It is closed.
            is_plain = type(getattr(each, "buffer", each)) in kinds
            if is_plain and each.writable() and each.fileno() > 2:
                each.flush()
                found.append(each)
    ctypes.CDLL(None).fflush(None)
    return found


def _make_like(program: Path, folder: Path, spare: Path) -> None:
    """Moves to `spare` all that differs from the program's folder, and lends what is lacking."""
    given = {each.name: each for each in program.iterdir() if not each.name.startswith(_OURS)}
    for path in folder.iterdir():
        source = given.get(path.name)
        if path.name.startswith(_OURS):
            continue
        if source and source.is_dir() and _is_folder(path):
            (spare / path.name).mkdir()
        elif source and source.is_file() and path.is_file() and filecmp.cmp(source, path):
            del given[path.name]
        else:
            path.rename(spare / path.name)
    for name, source in given.items():
        if not source.is_dir():
            shutil.copyfile(source, folder / name)
        elif _is_folder(folder / name):
            _make_like(source, folder / name, spare / name)
        else:
            shutil.copytree(source, folder / name, copy_function=shutil.copyfile)


def _merge(spare: Path, folder: Path, held: set[str], busy: set[str]) -> None:
    """A folder stays the same one, since a process may be in it."""
    for each in [*spare.iterdir()]:
        if _is_folder(path := folder / each.name) and _is_folder(each):
            _merge(each, path, held, busy)
        elif str(path) not in busy:
            if _is_folder(path):
                shutil.rmtree(path)
            elif _is_folder(each):
                path.unlink(missing_ok=True)
            move_back(each, path, held)


def _below(folder: Path) -> Iterator[Path]:
    for top, folders, files in os.walk(folder):
        folders[:] = [name for name in folders if not name.startswith(_OURS)]
        yield from (Path(top, name) for name in (*folders, *files) if not name.startswith(_OURS))


def _is_folder(path: Path) -> bool:
    return path.is_dir() and not path.is_symlink()
