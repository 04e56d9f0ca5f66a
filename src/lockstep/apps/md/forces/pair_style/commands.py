"""The run file's `pair_style`, `pair_coeff` and `pair_modify`, and the files that they name."""

import contextlib
import copy
import itertools
import os
import re
import shlex
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path

import lockstep
from lockstep import ProgramError
from lockstep.apps.atoms.periodic_table import by_label, by_number
from lockstep.apps.md.forces.pair_style import library

_LABEL = re.compile(r"[A-Za-z].*")
_TYPES = re.compile(r"\d*\*?\d*")
_LAB = "folders of potentials"
_NAMING_TABLES = ("sw/angle/table", "threebody/table")  # Their files name further ones.
_PLAIN_HYBRIDS = ("hybrid", "hybrid/overlay")
_PLAIN_MODIFIERS = {"mix", "shift", "tail"}  # No style that has a kernel reads these.


class Commands:
    def __init__(self, style: str, coefficients: Sequence[str], modify: str | None) -> None:
        self.style = _words("pair_style", style)
        self.coefficients = [_words("pair_coeff", each) for each in coefficients]
        self._modify = [["pair_modify", *_words("pair_modify", modify)]] if modify else []
        self.name = f"pair_style {self.style[0]}"
        words = dict.fromkeys(word for line in self._lines for word in line[1:])
        self.files = {word: path for word in words if (path := find_file(word))}
        naming = () if self.parts.isdisjoint(_NAMING_TABLES) else self.files.values()
        named = _names_in(naming) + (self._named_for_mlip() if "mlip" in self.parts else [])
        self._tables = {word: path for word in named if (path := find_file(word))}

    def _named_for_mlip(self) -> list[str]:
        """The relative names behind one of its options, or in its file of settings."""
        files = (self.files[word] for word in self.style if word in self.files)
        text = "\n".join([*self.style, *(file.read_text("latin-1") for file in files)])
        return re.findall(r"(?m)^\s*(?:load_from=|mtp-filename[\s=]+)([^/\s=#][^\s#]*)", text)

    @property
    def _lines(self) -> list[list[str]]:
        coefficients = [["pair_coeff", *each] for each in self.coefficients]
        return [["pair_style", *self.style], *coefficients, *self._modify]

    @property
    def parts(self) -> set[str]:
        """The names of the style and of its parts, each of which some `pair_coeff` line has."""
        is_hybrid = self.style[0].startswith("hybrid")
        return {self.style[0], *(line[2] for line in self.coefficients if is_hybrid and line[2:])}

    @property
    def is_modified(self) -> bool:
        """Whether `pair_modify` may change what a style that has a kernel computes."""
        return any({*line[1::2]} - _PLAIN_MODIFIERS for line in self._modify)

    def options_of(self, name: str) -> list[str] | None:
        """The words after a part's name, unless some other word may change what it computes."""
        if self.style[0] not in (name, *_PLAIN_HYBRIDS) or self.is_modified:
            return None
        after, parts = self.style[self.style.index(name) + 1 :], self.parts
        return [*itertools.takewhile(lambda word: word not in parts, after)]

    def is_on(self, modifier: str) -> bool:
        """Whether the last mention of one of `pair_modify`'s switches turns it on."""
        words = [word for line in self._modify for word in line]
        return dict(itertools.pairwise(words)).get(modifier) in ("yes", "on", "true", "1")

    @property
    def tells_types_by_number(self) -> bool:
        """Not if each line is for all types alike, or for types that it names."""
        return any(
            bool(self.files) if line[:2] == ["*", "*"] else any(map(_TYPES.fullmatch, line[:2]))
            for line in self.coefficients
        )

    def labels(self, types: int) -> dict[int, str]:
        """What the lines call each type, where they agree on its element."""
        found: dict[int, list[str]] = defaultdict(list)
        for line in self.coefficients:
            is_hybrid = self.style[0].startswith("hybrid")
            style, ends = "".join(line[2:3]) if is_hybrid else self.style[0], line[2:][-types:]
            are_labels = all(_LABEL.fullmatch(w) and w not in (style, *self.files) for w in ends)
            if line[:2] == ["*", "*"] and are_labels and not style.startswith("table"):
                for kind, label in enumerate(ends, 1):
                    found[kind] += [label] * (label != "NULL")
            elif style == "zbl" and line[0].isdigit() and line[1:2] == line[:1]:
                with contextlib.suppress(ValueError):  # LAMMPS will say what is wrong.
                    found[int(line[0])] += filter(None, [by_number(float(line[-1]))])
        return {
            kind: each[0]
            for kind, each in found.items()
            if kind <= types and len({by_label(label) or label for label in each}) == 1
        }

    def arguments_of(self, name: str, one: int, other: int) -> list[str]:
        """Those of the style's last `pair_coeff` line for two types, if it has any."""
        named = [name] * self.style[0].startswith("hybrid")
        found = [
            line[2 + len(named) :]
            for line in self.coefficients
            if line[2 : 2 + len(named)] == named
            if any(all(map(_covers, line, kinds)) for kinds in ((one, other), (other, one)))
        ]
        return found[-1] if found else []

    def numbered(self, names: Mapping[int, str]) -> "Commands":
        """With numbers in place of the type labels that begin a `pair_coeff` line."""

        def numbers(word: str) -> list[str]:
            named = [str(kind) for kind, name in names.items() if name == word]
            return named if named and not _TYPES.fullmatch(word) else [word]

        result = copy.copy(self)
        result.coefficients = [
            [*pair, *line[2:]]
            for line in self.coefficients
            for pair in itertools.product(*map(numbers, line[:2]))
        ]
        return result

    @contextlib.contextmanager
    def lines(self) -> Iterator[list[str]]:
        """The commands, which work while this lasts.

        The working directory then holds links to the files, because LAMMPS garbles some paths.
        Plain names stay as they are, in case the word was not meant as a file.
        """
        with tempfile.TemporaryDirectory() as scratch, contextlib.chdir(scratch):
            names = {}
            for index, (word, path) in enumerate(self.files.items()):
                plain = re.sub(r"[^\w.+-]", "_", word, flags=re.ASCII)
                names[word] = word if plain == word else f"{index}_{plain[-100:]}"
                Path(names[word]).symlink_to(path)
            for word, path in self._tables.items():
                link = Path(word).absolute()
                if ".." not in link.parts and link.is_relative_to(Path.cwd()) and not link.exists():
                    link.parent.mkdir(parents=True, exist_ok=True)
                    link.symlink_to(path)
            yield [" ".join(_quoted(names.get(w, w)) for w in line) for line in self._lines]


def _words(key: str, text: str) -> list[str]:
    try:
        words = shlex.split(re.sub(r"&\s*\n", " ", text), comments=True)
    except ValueError as error:
        raise ProgramError(f"{key} cannot be read: {error}") from None
    words = words[words[:1] == [key] :]
    if not words:
        raise ProgramError(f"{key} is empty")
    return words


def _names_in(files: Iterable[Path]) -> list[str]:
    """The words before those that say how to read a table."""
    text = re.sub("#.*", "", "\n".join(file.read_text("latin-1") for file in files))
    return re.findall(r"(\S+)\s+\S+\s+(?:linear|spline)\b", text)


def _quoted(word: str) -> str:
    return f'"{word}"' if re.search(r"[\s#$']", word) else word


def find_file(word: str) -> Path | None:
    """Beside the run file or in a lab's folders, from where it travels, or among LAMMPS's own."""
    labs = filter(None, note_folders().get(_LAB, "").split(os.pathsep))
    for name in (word, *(str(Path(folder, word)) for folder in labs)):
        with contextlib.suppress(ProgramError, OSError, RuntimeError):
            return lockstep.input_file(name)
    for folder in (*_listed_folders(), *_shipped_folders()):
        if os.path.isfile(path := folder / word):  # noqa: PTH113
            return path
    return None


def note_folders() -> dict[str, str]:
    """An entry of the identity, which tells nodes the submitter's folders whatever their shell."""
    if earlier := lockstep.earlier_identity():
        return {_LAB: earlier[_LAB]} if _LAB in earlier else {}
    labs = [str(each) for each in _listed_folders() if each not in _shipped_folders()]
    return {_LAB: os.pathsep.join(labs)} if labs else {}


def _listed_folders() -> list[Path]:
    listed = os.environ.get("LAMMPS_POTENTIALS", "").split(os.pathsep)
    return [Path(each).absolute() for each in listed if each]


def _shipped_folders() -> list[Path]:
    shared = [Path(sys.prefix, "share/lammps")]
    with contextlib.suppress(ProgramError):  # Learned potentials need no LAMMPS.
        shared.insert(0, library.shared_folder())
    return [Path(f"{each}/potentials").absolute() for each in shared]


def _covers(word: str, kind: int) -> bool:
    """Whether a type, or a range of types such as `2*`, includes this one."""
    low, star, high = word.partition("*")
    if not _TYPES.fullmatch(word):
        return False
    return int(low or 1) <= kind <= int((high if star else low) or kind)
