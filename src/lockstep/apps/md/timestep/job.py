"""What every rank knows of the run."""

from typing import NamedTuple

import numpy as np

from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import exact_sums, terms
from lockstep.apps.kernels.kernel import Kernel
from lockstep.apps.md.forces import Potential
from lockstep.apps.md.observer import Observer
from lockstep.apps.md.timestep import (
    cells,
    crew,
    legs,
    mail,
    pieces,
    placement,
    points,
    renewal,
    totals,
)
from lockstep.apps.md.timestep.pieces import STATE, Piece
from lockstep.apps.md.timestep.rounds import Rounds
from lockstep.apps.md.timestep.staging import Staging


class Job(NamedTuple):
    system: System
    source: Source
    potential: Potential
    rounds: Rounds
    stagings: list[Staging]
    observer: Observer | None
    skin: float
    """To begin with."""
    seed: int
    temperature: float | None
    """Of the first velocities, unless the input's are used."""
    has_starts: bool
    keeps_starts: bool
    """Whether steps after the first have that block too."""
    has_reference: bool

    def first_piece(self, partition: int) -> Piece:
        system, source = self.system, self.source
        atoms = source.atoms_of(system, partition)
        piece: Piece = dict(zip(STATE, atoms, strict=True))
        if source.groups:
            piece[snapshot.GROUPS] = source.groups_of(system, partition)
        unwrapped = atoms.positions + atoms.images * system.lengths
        if self.has_starts:
            if (starts := source.starts_of(atoms.ids)) is None:
                starts = unwrapped
            piece[snapshot.STARTS] = np.column_stack([atoms.ids, starts])
        if self.has_reference:
            piece[snapshot.FIRST_ATOMS] = np.column_stack([atoms.ids, unwrapped])
        return piece

    def load(self) -> None:
        """Compiles its kernels."""
        self.rounds.load()
        load_common_kernels()
        for staging in self.stagings:
            staging.integrator.load()


def load_common_kernels() -> None:
    """Those of any potential and integrator."""
    placement.load()
    exact_sums.of_columns.load()
    terms.load_calls(*legs.CALLS, *mail.CALLS, *renewal.CALLS)
    for module in (cells, crew, legs, pieces, points, totals):
        for each in vars(module).values():
            if isinstance(each, Kernel):
                each.load()
