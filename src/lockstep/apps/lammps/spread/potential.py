"""Says a script's pair style in the keys of `md`, if `md` has a kernel of its own for it."""

import gzip
import itertools
import re
import shlex
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from lockstep.apps.lammps import library
from lockstep.apps.lammps.spread.fixes import Unfit, options
from lockstep.apps.lammps.spread.plan import Obstacle
from lockstep.apps.lammps.text.script import Line
from lockstep.apps.lammps.vectorised.bindings import LEARNED
from lockstep.apps.lammps.vectorised.stand_ins import StandIns
from lockstep.apps.md.forces import Cost
from lockstep.apps.md.forces.pair_style import styles

NO_KERNEL = "md has no kernel of its own for this potential"
_KERNELS = {"eam", "eam/alloy", "eam/fs", "adp", "meam", "sw", "snap", "tersoff", "zbl"}
_PAIRS = 30  # For each atom of a solid.
_OF_OUR_KERNELS = dict.fromkeys(LEARNED, Cost(5e-6, 2e-7))
_OPTIONS_OF_PACE = ("recursive", "product", "chunksize")
_LOAD_FROM = "load_from="
_SECTION = re.compile(rb"\s*Pair(IJ)? Coeffs")


class LearnedStandIns(StandIns):
    """LAMMPS may lack these styles. For the others it keeps its own code, to check md by."""

    def take_over(self, words: list[str]) -> None:
        if names := [each for each in words if each in LEARNED]:
            super().take_over([words[0], *names])


class Potential:
    """The commands since the last `pair_style`."""

    def __init__(self, line: Line, style: list[str], before: "Potential | None") -> None:
        self.line, self.style = line, [each.removesuffix("/opt") for each in style]
        self.coefficients: list[list[str]] = []
        self.modifiers: list[tuple[Line, list[str]]] = []
        self._inherited: list[list[str]] = []  # Pairs of types.
        self._is_restored = False
        if before and before.style[0] == self.style[0]:  # LAMMPS goes on with the same object.
            self.modifiers, self._is_restored = before.modifiers, before._is_restored
            self._inherited = [*before._inherited, *(each[:2] for each in before.coefficients)]

    @classmethod
    def restored(cls, line: Line, lammps: Any) -> "Potential":
        """From a restart file, which may have set `shift`, and the pairs that md would mix."""
        made = cls(line, [lammps.extract_global("pair_style")], None)
        kinds = map(str, range(1, lammps.extract_setting("ntypes") + 1))
        made.coefficients = [*map(list, itertools.combinations(kinds, 2))]
        made._is_restored = True
        return made

    def read_coefficients(self, path: Path, keywords: list[str]) -> None:
        """Those of a data file."""
        if "nocoeff" in keywords:
            return
        if path.suffix in (".bz2", ".zst", ".xz", ".lzma", ".lz4"):
            raise Unfit("md cannot look for pair coefficients in this kind of compressed file")
        with gzip.open(path) if path.suffix == ".gz" else path.open("rb") as lines:
            for found in filter(None, map(_SECTION.match, lines)):
                if "offset" in keywords:
                    raise Unfit("md has no equivalent of `offset` for pair coefficients")
                next(lines)
                for line in itertools.takewhile(bytes.strip, lines):
                    words = line.decode().partition("#")[0].split()
                    self.coefficients.append(words if found[1] else [words[0], *words])

    def check(self) -> None:
        given = [each[:2] for each in self.coefficients]
        if ["*", "*"] not in given and any(each not in given for each in self._inherited):
            raise Obstacle.at(self.line, "md needs every `pair_coeff` again after this line")
        if self._is_restored and not any("shift" in words for _, words in self.modifiers):
            raise Obstacle.at(self.line, "md needs `pair_modify shift` again after this line")
        if not self._has_kernels():
            raise Obstacle.at(self.line, NO_KERNEL)
        for line, words in self.modifiers:
            try:
                options(words, shift="no yes", mix="geometric arithmetic sixthpower", tail="no")
            except Unfit as error:
                raise Obstacle.at(line, str(error)) from None

    def _has_kernels(self) -> bool:
        words = (w for before, w in itertools.pairwise(["", *self.style]) if before != "mlip")
        names = [word for word in words if word[0].isalpha() and word not in _OPTIONS_OF_PACE]
        parts = names[1:] if names[0] in ("hybrid", "hybrid/overlay") else names
        return names == ["lj/cut"] or len({*_KERNELS, *LEARNED} & {*parts}) == len(parts)

    def words(self) -> list[str]:
        return [*self.style, *itertools.chain(*self.coefficients)]

    def files(self, find: Callable[[str], Path | None]) -> list[str]:
        """The words that may name a file, with those behind the option of `mlip`."""
        named = [word for before, word in itertools.pairwise(self.style) if before == "mlip"]
        texts = (
            path.read_text("latin-1") for path in filter(None, map(find, named)) if path.is_file()
        )
        settings = re.findall(r"(?m)^\s*mtp-filename[\s=]+([^\s#]+)", "\n".join(texts))
        return [*(word.removeprefix(_LOAD_FROM) for word in self.words()), *settings]

    def atom_s(self, find: Callable[[str], Path | None]) -> float:
        """What an atom costs in a timestep."""
        paths = (find(word) or library.potentials_folder() / word for word in self.words())
        files = [path for path in paths if path.is_file()]
        return float(styles.cost(self.style, files, _OF_OUR_KERNELS).of(1, _PAIRS))

    def keys(self, lammps: Any, given: dict[str, str]) -> dict[str, Any]:
        """After a run, for which LAMMPS has mixed the coefficients. `given` renames files."""
        kinds = range(1, lammps.extract_setting("ntypes") + 1)
        modify = [word for _, words in self.modifiers for word in words]
        given = {word: _shipped_as(word) for word in self.words()} | given
        given |= {_LOAD_FROM + word: _LOAD_FROM + name for word, name in given.items()}
        lines = [[given.get(word, word) for word in line] for line in self.coefficients]
        match self.style, lines:
            case ["lj/cut", cutoff], _ if "yes" not in modify and all(
                [*map(float, line[4:])] in ([], [float(cutoff)]) for line in lines
            ):
                epsilon, sigma = map(lammps.extract_pair, ("epsilon", "sigma"))
                pairs = [
                    {"types": [a, b], "epsilon": epsilon[a][b], "sigma": sigma[a][b]}
                    for a, b in itertools.combinations_with_replacement(kinds, 2)
                ]
                return {"cutoff": float(cutoff), "lj": {"pairs": pairs}}
            case ["eam"], [[a, b, file]] if a == b == "*" or len(kinds) == 1:
                return {"eam": [file] * len(kinds)}
            case ["eam/alloy" | "eam/fs"], [["*", "*", file, *names]] if "NULL" not in names:
                return {"eam": [file], "type_names": names}
        return {
            "pair_style": shlex.join(given.get(word, word) for word in self.style),
            "pair_coeff": [*map(shlex.join, lines)],
            "pair_modify": shlex.join(modify) or None,
        }


def _shipped_as(word: str) -> str:
    """Where a path leads nowhere, LAMMPS looks for its last part among its own potentials."""
    name = word.rpartition("/")[2]
    return name if name and (library.potentials_folder() / name).is_file() else word


def located(keys: dict[str, Any], travelling: Collection[str]) -> dict[str, Any]:
    """LAMMPS's own potential files lie elsewhere on each machine."""
    if "eam" not in keys:
        return keys
    folder = library.potentials_folder()
    return keys | {"eam": [f if f in travelling else str(folder / f) for f in keys["eam"]]}
