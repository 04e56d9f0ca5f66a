"""Finds the files that a script may read, and makes them travel with the run."""

import glob
import os
import re
import sys
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path, PurePath

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import LAB, plain_name
from lockstep.apps.lammps.text.file_names import FileNames, Patterns
from lockstep.apps.lammps.text.script import Line, may_be_script, read_lines

_POTENTIALS = "LAMMPS_POTENTIALS"
_APPENDED = "appended files"
APPENDED_BYTES_MAX = 256 << 20
"""An earlier file that the script appends to travels to every node."""


def has_earlier_inputs() -> bool:
    """Whether the run began before 0.8.1, which finds more of a script's files."""
    earlier = lockstep.earlier_identity()
    return bool(earlier) and _APPENDED not in earlier


def identity_of(given: Iterable[str]) -> dict[str, str]:
    """Tells nodes and resumes which of a lab's folders have these files, whatever their shell."""
    if (earlier := lockstep.earlier_identity()) and _POTENTIALS not in earlier:
        return {}
    paths = [*map(PurePath, given)]
    used = (each for each in _lab_folders() if any(p.is_relative_to(each) for p in paths))
    folders = {_POTENTIALS: earlier.get(_POTENTIALS, ":".join(map(str, used)))}
    return folders if has_earlier_inputs() else folders | {_APPENDED: "travel"}


def in_lab(name: str) -> str:
    """Where a potential's path leads nowhere, LAMMPS looks for its last part."""
    return f"{LAB}/{PurePath(name).name}"


def _lab_folders() -> list[PurePath]:
    """The wheel's own potentials are on every node. A lab's collection has to travel."""
    listed = lockstep.earlier_identity().get(_POTENTIALS, os.environ.get(_POTENTIALS, ""))
    folders = map(PurePath, filter(None, listed.split(":")))
    return [each for each in folders if each != library.potentials_folder()]


def _names_variable(code: str, name: str) -> bool:
    """A keyword or an id may be spelt alike."""
    word = re.escape(name)
    before = r"\$\{|\bv_|\bvariable[\s,]+|\bformat\s+|\bnext\b[\s(]+(\w+\s+)*"
    return bool(re.search(rf"({before}){word}\b" + rf"|\${word}" * (len(name) == 1), code))


class Inputs(Mapping[str, Path]):
    """By the script's names for them. It takes on a file that only another file names."""

    def __init__(self, script: str, variables: dict[str, str], files: list[str]) -> None:
        self.names = FileNames(values={name: {value} for name, value in variables.items()})
        self.given: dict[str, str] = {}  # The names for `input_file`.
        self._folders = [PurePath(script).parent, *_lab_folders()]
        self._read = self._written = self._appendable = Patterns()
        self._lines: list[Line] = []
        self._large: set[str] = set()  # Appended files that cannot travel.
        if not may_be_script(self[PurePath(script).name]):
            raise ProgramError(
                f"{script} does not begin with a command of LAMMPS, so it is no script. To start "
                "from its atoms, name a script that reads them. `lockstep export` makes a data "
                "file of a snapshot"
            )
        self._follow({PurePath(script).name})
        self._refuse_unused(variables)
        self._find(named := self.names.inputs())
        for name in named.examples():
            if name not in self.given and "/" in name:
                self.get(in_lab(name))
        self._find(self.names.surely_files().within(self.names.entered_folders()))
        self._keep_earlier(self.names.in_printed_text())
        self._refuse_folders(PurePath(script).name)
        self._home = self[PurePath(script).name].parent
        self.refuse_aliases(self.names.surely_files().examples())
        for name in files:
            self.given[plain_name(name)] = str(self._folders[0] / name)
        self.appended = set[str]()
        """Those that the script only adds to. They may change while the run is stopped."""
        self._take_appended(self.names.entered_folders())

    def __getitem__(self, name: str) -> Path:
        if name in self.given:
            return lockstep.input_file(self.given[name])
        # LAMMPS also opens a file to see whether it can write there. An old output need not travel.
        if name in self._read or name not in self._written:
            own = name.removeprefix(f"{LAB}/")
            for folder in self._folders[own != name :]:
                try:
                    path = lockstep.input_file(folder / own)
                except (ProgramError, OSError):
                    continue
                self.given[name] = str(folder / own)
                return path
        raise KeyError(name)

    def __iter__(self) -> Iterator[str]:
        return iter(self.given)

    def __len__(self) -> int:
        return len(self.given)

    def _follow(self, scripts: set[str]) -> None:
        """Included files give further variables, and those may name further files."""
        names, known = self.names, set[str | tuple[str, Line]]()
        printed: list[tuple[str, Line]] = []
        while scripts or printed:
            known.update(scripts, printed)
            for name in sorted(scripts):
                names.learn(name, read := [*read_lines(self[name], name)])
                self._lines += read
            for name, line in printed:
                names.learn(name, [line])
            for variable, files in list(names.lists()):
                lines = [row for name in self._find(files) for row in read_lines(self[name], name)]
                lines += [line for _, line in names.printed(files)]
                names.values.setdefault(variable, set()).update(line.text for line in lines)
            included = names.included()
            scripts = self._find(names.before_moves(included)) - known
            printed = [each for each in names.printed(included) if each not in known]

    def _keep_earlier(self, names: Patterns) -> None:
        """Without those that a run has, its unchanged script would be another program."""
        for key in lockstep.earlier_identity():
            if key.startswith("file ") and (name := key.removeprefix("file ")) in names:
                self.get(name)

    def _take_appended(self, folders: Iterable[str]) -> None:
        """Also those in `folders` that the script may enter."""
        known, names = {*self.given}, self.names.appended()
        names = self.names.before_moves(Patterns(names | names.within(folders)))
        self._appendable = Patterns(self._appendable | names)
        self._written = Patterns()  # Or they would be taken for old outputs.
        for name in () if has_earlier_inputs() else self._find(names) - known:
            if self[name].stat().st_size > APPENDED_BYTES_MAX:
                self._large.add(name)
                del self.given[name]
            else:
                self.appended.add(name)
        self._read, self._written = self.names.read(), self.names.written()
        self._refuse_large_since(sys.maxsize)

    def settle(self, earliest: int, entered: set[str]) -> None:
        """By what a rehearsal has seen. Of a series, files before `earliest` stay at home."""
        if entered:
            self._find(self.names.surely_files().within(entered))
            self._take_appended(entered)
        self._refuse_large_since(earliest)
        for name in self._older(self.appended, earliest):
            del self.given[name]
            self.appended.remove(name)

    def beside(self) -> set[str]:
        """The files in the folders of those that travel, but for the script's own outputs."""
        folders = {str(PurePath(name).parent) for name in self.given} - {LAB}
        patterns = (f"{glob.escape(each)}/*" for each in folders)
        found = (name for e in patterns for name in lockstep.input_names(e, self._folders[0]))
        travelling = {*map(os.path.normpath, self.given)}
        return {e for e in map(os.path.normpath, found) if e not in self._written} - travelling

    def _older(self, names: set[str], timestep: int) -> set[str]:
        return {name for name in names if self._appendable.is_before(name, timestep)}

    def _refuse_large_since(self, timestep: int) -> None:
        names = self._large - self._older(self._large, timestep)
        # For one that the script may replace first, the rehearsal shows whether it does.
        self.refuse_large(name for name in names if name not in self.names.replaced())

    def refuse_large(self, appended: Iterable[str]) -> None:
        if names := self._large.intersection(appended):
            raise ProgramError(
                f"the script appends to {min(names)}, and such a file can bring at most "
                f"{APPENDED_BYTES_MAX:,} bytes along. "
                "Move it aside, and join the two after the run"
            )

    def _refuse_unused(self, variables: Iterable[str]) -> None:
        """A sweep over a misspelt variable would give one run under many labels."""
        for name in variables:
            keys = (name, f"variables.{name}")
            is_swept = any(lockstep.parameter(key, None) is not None for key in keys)
            if is_swept and not any(_names_variable(line.code, name) for line in self._lines):
                raise ProgramError(f"the sweep sets {name}, which the script never names")

    def _refuse_folders(self, script: str) -> None:
        """Only files travel. Where the script makes the folder if it is missing, that is enough."""
        made, folder = self.names.made_folders(), self._folders[0]
        for name in self.names.asked_for().examples():
            if name not in made and lockstep.input_names("*", folder / name):
                raise ProgramError(
                    f"the script asks `is_file` for the folder {name}, and folders do not travel "
                    "with a run. Ask for a file within it"
                )
        home, travelling = self[script].parent, {str(PurePath(each).parent) for each in self.given}
        for pattern in (destinations := self.names.destinations()).globs():
            for name in glob.glob(f"{pattern}/", root_dir=home):  # noqa: PTH207 (it may be absolute)
                if name in destinations and name not in made and plain_name(name) not in travelling:
                    raise ProgramError(
                        f"`shell` puts a file into the folder {name}, and folders do not travel "
                        "with a run. End its name with a slash"
                    )

    def refuse_aliases(self, read: Iterable[str]) -> None:
        """Nodes do not know the script's folder, so they would take these for two files."""
        if lockstep.earlier_identity():
            return
        home, paths = self._home, dict[str, str]()
        for name in map(os.path.normpath, self.names.written().examples()):
            paths[os.path.normpath(home / name)] = name
        written = self.names.written()
        for name in map(os.path.normpath, sorted(read)):
            other = paths.get(os.path.normpath(home / name))
            if other and name not in written:
                raise ProgramError(
                    f"the script writes {other}, and reads it as {name}. Name it in one way"
                )

    def _find(self, patterns: Patterns) -> set[str]:
        found = set()
        for folder in self._folders:
            for pattern in patterns.globs():
                found.update(lockstep.input_names(pattern, folder))
        return {name for name in sorted(patterns.choose(found)) if name in self}
