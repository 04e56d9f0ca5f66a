"""The parts of a many-body potential's round on one partition, as plain functions.

A round evaluates the potential on the owned atoms and their ghosts, and sends each ghost's row of
values to the ghost's owner, who adds them up. Rows are matched by id, because an atom may change
owner in the very timestep in which it is a ghost. Where more rounds follow, the owner replies
with the totals.
"""

import itertools
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from lockstep.apps.md import chunks, grouping, halo
from lockstep.apps.md.forces import ManyBody
from lockstep.apps.md.forces.atoms import Atoms
from lockstep.apps.md.kernel import Indices, Reals
from lockstep.apps.md.layout import ENERGY, FORCE, ID, VIRIAL

HALO = halo.Halo(labelled=True, extra=True)
_COLUMNS = ID + 1


class Chunk(NamedTuple):
    points: Reals
    owned: int


class Points(NamedTuple):
    rows: Reals
    """The owned atoms, then the ghosts in the order of their owners. Totals follow the ids."""
    owned: int
    ends: list[int]
    """Where each partner's rows end."""

    def with_totals(self, replies: Sequence[Reals]) -> "Points":
        return self._replace(rows=np.hstack([self.rows, np.concatenate(replies)]))

    def cut(self, cutoff: float, count: int) -> tuple[Indices, list[Chunk]]:
        """Where the chunks' rows come from, and the chunks."""
        found = list(chunks.cut(self.rows, self.owned, cutoff, count))
        parts = [Chunk(self.rows.take(rows, axis=0), owned) for rows, owned in found]
        return np.concatenate([rows for rows, _ in found]), parts

    def join(self, places: Indices, values: Sequence[Reals]) -> Reals:
        return grouping.add_up(np.concatenate(values), 0, places, len(self.rows))

    def send_home(self, values: Reals) -> list[Reals]:
        """For each partner, rows of an id and its values."""
        return _split(np.column_stack([self.rows[:, ID], values]), self.ends)


def gather(chart: Reals, atoms: Reals, messages: Sequence[Reals]) -> tuple[Reals, Points]:
    """The atoms that have arrived, and all points."""
    arrived, ghosts, owners = HALO.receive(messages, _COLUMNS)
    partners, owned = halo.partners_in(chart), len(atoms) + len(arrived)
    places, _ = grouping.number(np.concatenate([partners, owners], dtype=np.int64))
    places = places[len(partners) :]
    ghosts = ghosts.take(np.argsort(places, kind="stable"), axis=0)
    rows = np.concatenate([atoms[:, :_COLUMNS], arrived[:, :_COLUMNS], ghosts])
    ends = owned + np.bincount(places, minlength=len(partners)).cumsum()
    return arrived, Points(rows, owned, ends.tolist())


def evaluate(potential: ManyBody, box: Reals, chunk: Chunk, last: bool, tally: bool) -> Reals:
    """A row for each point: partial sums, or in the last round a force and any tallies."""
    atoms = Atoms.of(*chunk, tally and last, potential.cutoff, box)
    if not last:
        return potential.partial_sums(atoms)
    values = np.zeros((len(chunk.points), VIRIAL + 1 if tally else FORCE))
    if chunk.owned:
        energies, values[:, :FORCE], virial = potential.forces(atoms)
        if tally:
            values[: len(energies), ENERGY] = energies
            arms = chunk.points[:, :3] - chunk.points[0, :3]  # Short arms lose fewer digits.
            values[0, VIRIAL] = (arms * values[:, :FORCE]).sum() if virial is None else virial
    return values


def add_up(returned: Sequence[Reals]) -> tuple[Reals, Indices]:
    """Each owned atom's totals, and whose each returned row is. One's own rows come first."""
    rows = np.concatenate(returned)
    owners, count = grouping.number(rows[:, 0].astype(np.int64))
    return grouping.add_up(rows, 1, owners, count), owners


def reply(returned: Sequence[Reals]) -> list[Reals]:
    """For each partner, the totals of the rows that it sent."""
    totals, owners = add_up(returned)
    return _split(totals.take(owners, axis=0), [*itertools.accumulate(map(len, returned))])


def _split(rows: Reals, ends: list[int]) -> list[Reals]:
    return [rows[begin:end] for begin, end in itertools.pairwise([0, *ends])]
