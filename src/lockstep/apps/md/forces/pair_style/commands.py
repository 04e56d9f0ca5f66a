"""The run file's `pair_style`, `pair_coeff` and `pair_modify`, and the files that they name."""

import contextlib
import os
import re
import shlex
import sys
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import lockstep
from lockstep import ProgramError
from lockstep.apps.md.forces.pair_style import library

_ELEMENT = re.compile(r"[A-Z][a-z]?")


class Commands:
    def __init__(self, style: str, coefficients: Sequence[str], modify: str | None) -> None:
        self.style = _words("pair_style", style)
        self.coefficients = [_words("pair_coeff", each) for each in coefficients]
        self._lines = [["pair_style", *self.style]]
        self._lines += [["pair_coeff", *each] for each in self.coefficients]
        self._lines += [["pair_modify", *_words("pair_modify", modify)]] if modify else []
        self.name = f"pair_style {self.style[0]}"
        words = dict.fromkeys(word for line in self._lines for word in line[1:])
        self.files = {word: path for word in words if (path := _find(word))}

    def elements(self, types: int) -> list[str] | None:
        """The element of each type, where the lines for all types end in them."""
        ends = [line[-types:] for line in self.coefficients if line[:2] == ["*", "*"]]
        named = [{each for each in kind if _ELEMENT.fullmatch(each)} for kind in zip(*ends)]  # noqa: B905
        if len(named) == types and all(len(each) == 1 for each in named):
            return [each.pop() for each in named]
        return None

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


def _quoted(word: str) -> str:
    return f'"{word}"' if re.search(r"[\s#$']", word) else word


def _find(word: str) -> Path | None:
    """Beside the run file, from where it travels with the run, or among LAMMPS's own potentials."""
    with contextlib.suppress(ProgramError, OSError, RuntimeError):
        return lockstep.input_file(word)
    folders = os.environ.get("LAMMPS_POTENTIALS", "").split(os.pathsep)
    shipped = (library.shared_folder(), Path(sys.prefix, "share/lammps"))
    for folder in [*filter(None, folders), *(f"{each}/potentials" for each in shipped)]:
        if os.path.isfile(path := Path(folder, word).absolute()):  # noqa: PTH113
            return path
    return None
