"""A serial LAMMPS that computes the forces of any partition.

The program's process makes it, and workers inherit it when they fork. Every call replaces all its
atoms and lists, so an answer does not depend on the calls before.
"""

import contextlib
import dataclasses
import math
import re
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from lockstep import ProgramError
from lockstep.apps.kernels.kernel import Array, Reals
from lockstep.apps.kernels.terms import Term
from lockstep.apps.md.forces import Chunks, Cost, Region
from lockstep.apps.md.forces.atoms import Atoms, Forces, Sample
from lockstep.apps.md.forces.many_body import ManyBody
from lockstep.apps.md.forces.pair_style import library, styles
from lockstep.apps.md.forces.pair_style.commands import Commands
from lockstep.apps.md.forces.pair_style.room import Room
from lockstep.apps.md.forces.pair_style.shim import Shim, StyleFailed, Wanted
from lockstep.apps.md.timestep.layout import TALLY

_NO_MASS = 1e-9
_SIDE = 100.0  # Of the box before there are atoms.
_EXCHANGES_MAX = 16


class _Exchange(NamedTuple):
    is_forward: bool
    width: int
    is_derived: bool
    """It sends what each atom has made of the totals just before, which a ghost can do itself."""


class Part(NamedTuple):
    """One style, alone or within a hybrid one."""

    name: str
    options: list[str]
    """What follows its name in `pair_style`."""
    arguments: list[list[list[str]]]
    """Of `pair_coeff`, for each two types."""
    files: Mapping[str, Path]
    cutoff: float
    pairs: Array
    """Whether it acts between each two types."""
    lists: int
    """A bit for each of LAMMPS's neighbour lists that it uses."""
    evaluate: Callable[[Reals], Forces]
    """What LAMMPS's code for it makes of some points that have nothing around them."""
    mixed: Callable[[str | None], Reals]
    """As `Shim.coefficients`, and zero where it does not act."""
    is_shifted: bool

    @property
    def words(self) -> list[str]:
        """Of a line for all types, up to their `labels`."""
        return self.arguments[0][0][: -len(self.arguments)]

    @property
    def labels(self) -> list[str]:
        return self.arguments[0][0][-len(self.arguments) :]


class PairStyle(ManyBody):
    def __init__(self, commands: Commands, types: int, units: str) -> None:
        self.name, self._commands, self._types, self._units = commands.name, commands, types, units
        parts = commands.parts
        names = [word for word in commands.style if word in parts or word not in commands.files]
        if reason := styles.refusal(names):
            raise ProgramError(f'md cannot run this pair_style: {reason}; use app = "lammps"')
        self._room = Room(types) if "mliap" in names else None
        self._names = names
        self.cost = self.cost_with({})
        reach = styles.reach(names, commands.files.values())
        try:
            with self._instance(_SIDE) as lammps:
                lammps.command("run 0 post no")
                if lammps.available_ids("fix"):
                    raise StyleFailed("it keeps a state of its own, in a fix")
                masses = [lammps.extract_atom("mass")[kind] for kind in range(1, types + 1)]
                self.masses = {kind: x for kind, x in enumerate(masses, 1) if x != _NO_MASS}
                own = Shim.cutoff_of(lammps)
                self.cutoff = own * reach + styles.shift(names)
                skin = self.cutoff - own
                lammps.commands_list([f"neighbor {skin!r} bin", "run 0 post no"])
            if not self.cutoff > 0:
                raise StyleFailed("it has no cutoff")
            self._shim = Shim(lammps, self._crowd(2 * types))
            exchanges = self._find_exchanges()
        except StyleFailed as error:
            raise ProgramError(f"{self.name} cannot be used: {error}") from None
        embedding = 2 * styles.count_embedding(names)
        self._is_local = 0 < len(exchanges) == embedding
        self._exchanges = [] if self._is_local else exchanges
        self.works_on_ghosts = self._is_local or self._shim.ghost_cutoff > 0
        self.widths = (*(each.width for each in self._exchanges if not each.is_derived),)
        self._goes_by_atom = not (
            self.widths or self._shim.ghost_cutoff or styles.takes_many_at_once(names)
        )
        if not self._is_local:  # Or each pair would be computed three times.
            self.try_by_atoms()
        self.lists, _ = self._shim.lists_of(None, types)

    def try_by_atoms(self) -> bool:
        """From now on, if it can. Returns whether it does."""
        if self._goes_by_atom:
            self.chunks, self.chunk_atoms = Chunks.NEIGHBOURS, 32
            self.is_halved = self._shim.is_halved()
        return self._goes_by_atom

    def cost_with(self, replaced: Mapping[str, Cost]) -> Cost:
        """Where some parts have other costs than in LAMMPS."""
        return styles.cost(self._names, self._commands.files.values(), replaced)

    def pairs_of(self, name: str) -> Array:
        """Whether that part acts between each two types."""
        return self._shim.lists_of(name, self._types)[1]

    def part(self, name: str) -> Part | None:
        """The style of that name, if it is the only one, is unmodified and can be left out."""
        commands, kinds = self._commands, range(1, self._types + 1)
        lists, pairs = self._shim.lists_of(name, self._types)
        if not (name in commands.style and lists and self._goes_by_atom):
            return None
        if (options := commands.options_of(name)) is None:
            return None

        def evaluate(points: Reals) -> Forces:
            rows = np.column_stack([points, np.arange(len(points)) + 1])
            box = np.array([points[:, :3].min(axis=0), points[:, :3].max(axis=0) + _SIDE])
            return self.forces_on(Atoms.of(rows, len(rows), True, self.cutoff, box), ~lists)

        def mixed(key: str | None) -> Reals:
            return np.where(pairs, self._shim.coefficients(name, key, self._types), 0.0)

        arguments = [[commands.arguments_of(name, a, b) for b in kinds] for a in kinds]
        given = (name, options, arguments, commands.files)
        return Part(*given, self.cutoff, pairs, lists, evaluate, mixed, commands.is_on("shift"))

    def terms(self, region: Region) -> list[Term]:
        if self.chunks is Chunks.CELLS:
            return super().terms(region)
        has_stresses = region.tally and self.tally_width > TALLY
        wanted = Wanted.FORCES | Wanted.STRESSES if has_stresses else Wanted.FORCES
        return [self.atom_by_atom(region, self.rounders[0], wanted)]

    def atom_by_atom(
        self, region: Region, rounder: float, wanted: Wanted, left_out: int = 0
    ) -> Term:
        """LAMMPS's code for one atom at a time, so that its results can be rounded as ours are."""
        flags = (wanted, self._is_local, left_out, self._shim.is_halved(left_out))
        return self._shim.atom_by_atom(region.points, region.ids, self.cutoff, rounder, *flags)

    def forces_on(self, atoms: Atoms, left_out: int = 0) -> Forces:
        """Without the parts whose lists are `left_out`."""
        if self._room and (larger := self._room.to_make_for(atoms)):
            answers = [np.zeros((larger.owned, each.width)) for each in self._exchanges]
            self._shim.forces(larger, answers, self._is_local)
        has_virials = atoms.tally and self.tally_width > TALLY
        return self._shim.forces(atoms, self._answers(atoms), self._is_local, has_virials, left_out)

    def sums_of(self, atoms: Atoms) -> Reals:
        answers = self._answers(atoms)
        if not atoms.owned:
            return np.zeros((len(atoms.positions), self._exchanges[len(answers)].width))
        return self._ask(atoms, answers)

    def whole(self, sample: Sample) -> Forces:
        count = len(sample.types)
        with self._instance(sample.side) as lammps:
            ids, positions = [*range(1, count + 1)], sample.positions.ravel().tolist()
            lammps.create_atoms(count, ids, sample.types.tolist(), positions)
            lammps.command(f"neighbor {self.cutoff / 2!r} bin")
            lammps.commands_list(["thermo_style custom pe press", "thermo_modify norm no", "run 0"])
            order = np.argsort(lammps.numpy.extract_atom("id")[:count])
            forces, energy = lammps.numpy.extract_atom("f")[order], lammps.get_thermo("pe")
            per_volume = lammps.get_thermo("press") / lammps.extract_global("nktv2p")
            lammps.close()
        return Forces(np.array([energy]), forces, 3 * per_volume * sample.side**3)

    def _answers(self, atoms: Atoms) -> list[Reals]:
        """For each exchange that the rounds so far have settled."""
        answers: list[Reals] = []
        of_ghosts, sums, owned = answers.copy(), atoms.sums, atoms.owned
        for is_forward, width, is_derived in self._exchanges:
            if is_derived:
                values = np.zeros((0, width))
                if 0 < owned < len(sums):
                    values = self._ask(self._apart(atoms, slice(owned, None)), of_ghosts)
                answers.append(values)
            elif sums.shape[1]:
                values, sums = sums[:, :width], sums[:, width:]
                answers.append(values[owned:] if is_forward else values[:owned])
                values = values[owned:]
            else:
                break
            of_ghosts.append(values)
        return answers

    def _ask(self, atoms: Atoms, answers: list[Reals]) -> Reals:
        question = self._shim.ask(atoms, answers)
        if question is None:
            raise StyleFailed(f"{self.name} does not make the same exchanges in every call")
        return question.values

    def _apart(self, atoms: Atoms, rows: slice) -> Atoms:
        """Some of the atoms as owned ones, too far apart to be neighbours."""
        count, spacing = len(atoms.types[rows]), 1.01 * self.cutoff
        side = math.ceil(count ** (1 / 3))
        places: Any = np.column_stack(np.unravel_index(np.arange(count), (side,) * 3))
        box = np.array([[0.0] * 3, [side * spacing] * 3])
        apart = dataclasses.replace(atoms, positions=places * spacing, owned=count, box=box)
        return dataclasses.replace(apart, types=atoms.types[rows], ids=atoms.ids[rows])

    def _crowd(self, count: int) -> Atoms:
        """Atoms of each type in turn, all but in one place."""
        numbers, box = np.arange(count), np.array([[0.0] * 3, [_SIDE] * 3])
        points = np.column_stack([*[1 + 1e-6 * numbers] * 3, numbers % self._types, numbers + 1])
        return Atoms.of(points, count, False, self.cutoff, box)

    def _find_exchanges(self) -> list[_Exchange]:
        atom = self._crowd(1)
        exchanges: list[_Exchange] = []
        answers: list[Reals] = []
        while question := self._shim.ask(atom, answers):
            if len(exchanges) == _EXCHANGES_MAX:
                raise StyleFailed("it iterates over the whole system")
            is_derived = question.is_forward and bool(exchanges) and not exchanges[-1].is_forward
            exchanges.append(_Exchange(question.is_forward, question.values.shape[1], is_derived))
            answers.append(question.values)
        return exchanges

    @contextlib.contextmanager
    def _instance(self, side: float) -> Iterator[Any]:
        """A new LAMMPS with the style and an empty box. Its errors become `StyleFailed`."""
        lammps = library.quiet_instance()
        region = f"region box block 0 {side!r} 0 {side!r} 0 {side!r}"
        box = [f"units {self._units}", region, f"create_box {self._types} box"]
        with self._commands.lines() as lines:
            try:
                lammps.commands_list([*box, f"mass * {_NO_MASS}", *lines])
                lammps.command("neigh_modify check no one 20000 page 400000")
                yield lammps
            except Exception as error:
                if type(error) is not Exception and not type(error).__module__.startswith("lammps"):
                    raise
                text = re.sub(r"^ERROR[^:]*: | \(\S+:\d+\)|\nFor more info.*", "", str(error))
                raise StyleFailed(text.strip()) from None
