"""Goes through a script with its true box, but with only some of a large system's atoms.

Such a miniature costs the same at any size. It shows what the lines mean, and about how many atoms
there are. No result may be taken from it. See journal/starting-large-scripts.md.
"""

import math
import re
from collections.abc import Callable, Collection
from pathlib import Path

import numpy as np

from lockstep.apps.lammps.driver.interpreter import Cursor, Interpreter, is_from_lammps
from lockstep.apps.lammps.image import Instance
from lockstep.apps.lammps.start import data_files
from lockstep.apps.lammps.system import atoms, newcomers
from lockstep.apps.lammps.text import commands
from lockstep.apps.lammps.text.script import unquoted

WHOLE_MAX = 50_000
"""So many atoms take about a second under a cheap potential. Under others, a tenth of them do."""
CHEAP = re.compile(
    r"pair_style (adp|born|buck|coul|dpd|eam|gran|hybrid|lj|morse|soft|sw|table|tersoff|zbl|zero)\b"
)
_KEPT = 2_000
_CELLS, _FILLED_MIN = 1024, 50  # With fewer filled cells, the count would be off by over a seventh.
_CELL_ATOMS = 8  # In most lattices, at most.
_ADDING = ("create_atoms", "read_data", "read_dump", "read_restart", "replicate")
_SURPLUS, _EXTRACT = "lockstep_surplus", "lockstep.extract"
_TOPOLOGY = ("bond", "angle", "dihedral", "improper")


class Miniature(Interpreter):
    """It builds at most `whole_max` atoms as the script says, and all of them if that is `None`."""

    def __init__(self, instance: Instance, allowed: Collection[str], whole_max: int | None) -> None:
        super().__init__(instance, Cursor([]), allowed)
        self._whole_max, self._is_costly = whole_max, False
        self._kept = min(_KEPT, (whole_max or 0) // 2)
        self.weight = 1.0
        """How many of the true atoms one of these stands for."""
        self.is_thinned = False
        """Whether it has left out atoms, also of a system that is now cleared."""

    @property
    def atoms(self) -> int:
        """About as many as the true system has."""
        return round(self.weight * self._held)

    @property
    def is_too_thin(self) -> bool:
        """The script has deleted so many that the rest says little."""
        return self.weight > 1 and self._held < self._kept // 10

    @property
    def _held(self) -> int:
        return int(self.lammps.get_natoms())

    @property
    def _limit(self) -> float:
        return (self._whole_max or math.inf) / (10 if self._is_costly else 1)

    def execute(self, words: list[str]) -> None:
        command = words[0]
        if self._whole_max and command in _ADDING:
            self._add(words)
        else:
            if self.weight > 1 and command in ("run", "minimize"):
                self._widen_bins()
            super().execute(words)
        if command in ("pair_style", "clear"):
            styles = commands.features_of([*map(unquoted, words)], self.lammps)
            self._is_costly = command != "clear" and not all(map(CHEAP.match, styles))
        if command in (*_ADDING, "pair_style") and self._held > max(self._limit, self._kept):
            self._thin_out()

    def _add(self, words: list[str]) -> None:
        before, stood_for, weight = self._held, self.weight * self._held, 1.0
        plain = [*map(unquoted, words)]
        if words[0].startswith("read_") and plain[1:]:
            found = self.instance.files.find(plain[1])
            weight = 1 if found and found.is_absolute() else self.weight  # It has written that.
        shortcut = self._shortcut(words, plain)
        factor = shortcut and self._tried(shortcut)
        if not factor:
            super().execute(words)
        if words[0] == "replicate":
            self.weight *= factor or 1
        elif self._held > before:
            self.weight = (stood_for + (self._held - before) * weight * (factor or 1)) / self._held
        if factor:
            self.is_thinned = True
            self._widen_bins()

    def _shortcut(self, words: list[str], plain: list[str]) -> Callable[[], float | None] | None:
        """It adds only some of the atoms, and returns how many each stands for."""
        room = self._limit - self._held
        match plain:
            case ["create_atoms", _, "box" | "region", *rest] if "subset" not in rest:
                if (cells := self._lattice_cells()) and math.prod(cells) * _CELL_ATOMS > room:
                    return lambda: self._fill_some_cells(words, cells, room)
            case ["create_atoms", _, "random", count, *_] if count.isdecimal():
                if int(count) > max(room, self._kept):
                    return lambda: self._scatter_fewer(words, int(count))
            case ["replicate", x, y, z, *_] if (x + y + z).isdecimal():
                if int(x) * int(y) * int(z) * self._held > self._limit:
                    return lambda: self._stretch(words, [int(x), int(y), int(z)])
            case ["read_data", name, *rest] if "fix" not in rest:
                source = (files := self.instance.files).to_read(files.full_name(name))
                if some := source and data_files.extract(source, max(room, self._kept), self._kept):
                    return lambda: self._read_some(words, some)
        return None

    def _tried(self, shortcut: Callable[[], float | None]) -> float | None:
        """If it does not work, the script's own command follows, with its own error."""
        undo, factor = self.instance.undoer(), None  # `load` would take the log for published.
        try:
            with self.instance.files.streams.unwritten():
                factor = shortcut()
        except Exception as error:
            if not is_from_lammps(error):
                raise
        if not factor:
            undo()
        return factor

    def _lattice_cells(self) -> list[int] | None:
        if not self.lammps.extract_setting("box_exist"):
            return None
        box = atoms.read_box(self.lammps)
        spacings = [self.lammps.extract_global(f"{axis}lattice") for axis in "xyz"]
        counts = [max(1, round(a / b)) for a, b in zip(box.lengths, spacings, strict=True)]
        return [*counts[:2], counts[2] if box.dimensions == 3 else 1]

    def _fill_some_cells(self, words: list[str], cells: list[int], room: float) -> float | None:
        """LAMMPS fills only a rank's own part of the box, so this rank has one cell after another.

        Cells chosen by chance give a fair count of any shape, even of a sheet.
        """
        before, total, filled = self._held, math.prod(cells), 0
        chosen = np.random.default_rng(0).choice(total, min(_CELLS, total // 2), replace=False)
        for corner in np.transpose(np.unravel_index(chosen, cells)):
            held = self._held
            with self.instance.owning(corner / cells, (corner + 1) / cells):
                super().execute(words)
            filled += self._held > held
        factor = total / max(1, len(chosen))
        return factor if filled >= _FILLED_MIN and (self._held - before) * factor > room else None

    def _scatter_fewer(self, words: list[str], count: int) -> float:
        super().execute([*words[:3], str(self._kept), *words[4:]])
        return count / self._kept

    def _stretch(self, words: list[str], wanted: list[int]) -> float:
        """Fewer copies fill the box of all."""
        box, made = atoms.read_box(self.lammps), [1, 1, 1]
        while self._held * math.prod(made) < self._kept and made != wanted:
            made[int(np.argmax(np.divide(wanted, made)))] += 1
        self._drop_bonds()
        super().execute([words[0], *map(str, made), *words[4:]])
        ends = np.add(box.origin, np.multiply(box.lengths, wanted)).tolist()
        sides = [f"{'xyz'[a]} final {box.origin[a]!r} {ends[a]!r}" for a in range(box.dimensions)]
        tilts = zip(("xy", "xz", "yz"), box.tilts, (wanted[1], wanted[2], wanted[2]), strict=True)
        sides += [f"{name} final {tilt * copies!r}" for name, tilt, copies in tilts if tilt]
        self.lammps.command(f"change_box all {' '.join(sides)} remap units box")
        return math.prod(wanted) / math.prod(made)

    def _read_some(self, words: list[str], extract: data_files.Extract) -> float:
        Path(_EXTRACT).write_bytes(extract.text)
        try:
            with self.instance.files.at_home():
                super().execute([words[0], _EXTRACT, *words[2:]])
        finally:
            Path(_EXTRACT).unlink()
        return extract.weight

    def _thin_out(self) -> None:
        """The atoms that stay get the first ids, since some commands allow no gaps."""
        lammps, count = self.lammps, self._held
        if not atoms.have_ids(lammps) or not newcomers.free_bits(lammps):
            return
        is_surplus = np.ones(count, bool)
        is_surplus[np.random.default_rng(0).choice(count, self._kept, replace=False)] = False
        ids = lammps.numpy.extract_atom("id")[:count]
        ids[np.argsort(is_surplus, kind="stable")] = np.arange(1, count + 1)
        self._drop_bonds()
        with self.instance.files.streams.unwritten():
            lammps.command(f"group {_SURPLUS} id > {self._kept}")
            lammps.command(f"delete_atoms group {_SURPLUS} compress no")
            lammps.command(f"group {_SURPLUS} delete")
        self.weight, self.is_thinned = self.weight * count / self._kept, True
        self._widen_bins()

    def _drop_bonds(self) -> None:
        """They would lack partners, or be torn. `delete_bonds` needs all coefficients first."""
        count = self._held
        for name, width in (*((f"num_{each}", 1) for each in _TOPOLOGY), ("nspecial", 3)):
            if pointer := self.lammps.extract_atom(name):
                np.ctypeslib.as_array(pointer[0] if width > 1 else pointer, (count * width,))[:] = 0
        for each in _TOPOLOGY:
            self.instance.set_count(f"n{each}s", 0)

    def _widen_bins(self) -> None:
        """Their usual number would grow with the box."""
        if self.lammps.extract_setting("box_exist"):
            width = max(atoms.read_box(self.lammps).lengths) / 32
            with self.instance.files.streams.unwritten():
                self.lammps.command(f"neigh_modify binsize {width!r}")
                self.lammps.command(f"atom_modify sort 1000 {width!r}")
