"""Each atom's structure and orientation, by polyhedral template matching.

Larsen, Schmidt and Schiøtz describe it in Modelling Simul. Mater. Sci. Eng. 24, 055007 (2016).
"""

from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.analysis.materials import library, tiles
from lockstep.apps.analysis.materials.tiles import SENDER, Tile
from lockstep.apps.analysis.measures import structure
from lockstep.apps.analysis.routing import Parcel, take
from lockstep.apps.atoms.snapshot import IDS
from lockstep.apps.kernels.kernel import Array

NAMES = (*structure.NAMES, "sc", "graphene")
LATTICES = [number for number, name in enumerate(NAMES) if name not in ("other", "ico")]
COUNTS = "counts of templates"
"""Their name among a step's values."""
_IN_OVITO = ("other", "fcc", "hcp", "bcc", "ico", "sc", *NAMES[5:7], "graphene")
_BLANKS = {"template": np.array(0, np.int8), "rmsd": np.array(np.nan)}
_BLANKS["orientation"] = np.full(4, np.nan)


class Rule(NamedTuple):
    names: tuple[str, ...]
    rmsd_max: float
    lists_neighbours: bool


class Matches(NamedTuple):
    """For a tile's atoms. Those of its ghosts may be wrong."""

    template: Array
    rmsd: Array
    orientation: Array  # Quaternions: x, y, z and w.


def declare(
    step: lockstep.AnalysisStep, mine: dict[int, Any], rule: Rule
) -> tuple[dict[int, Any], dict[int, Any], Any]:
    """The matches and the neighbours of each tile, and the counts of the whole system."""
    found = {number: match_templates(tile, rule) for number, tile in mine.items()}
    matches, pairs, counts = ({n: each[part] for n, each in found.items()} for part in range(3))
    total = step.reduce(np.add, add_counts([*counts.values()]))
    return matches, pairs, name_counts(total, rule.names)


def declare_per_atom(
    step: lockstep.Step, mine: dict[int, Any], matches: dict[int, Any], ids: Any, needs: set[str]
) -> Any:
    if not (blanks := {name: blank for name, blank in _BLANKS.items() if name in needs}):
        return {}
    parcels = [matches_for_senders(mine[n], matches[n], [*blanks]) for n in mine]
    return tiles.declare_return(step, parcels, ids, blanks)


@lockstep.task(outputs=3)
def match_templates(tile: Tile, rule: Rule) -> tuple[Matches, list[Array], Array]:
    """The neighbours are pairs of rows: an own atom, and one of its template with a higher id."""
    pairs: list[Array] = []
    found = Matches._make(np.full((len(tile.is_own), *e.shape), e) for e in _BLANKS.values())
    if tile.is_own.any():
        modifier = library.load().modifiers.PolyhedralTemplateMatchingModifier(
            rmsd_cutoff=rule.rmsd_max, output_orientation=True, output_rmsd=True
        )
        for number, name in enumerate(_IN_OVITO[1:], 1):
            modifier.structures[number].enabled = name in rule.names
        data = library.collection_of(tile)
        data.apply(modifier)
        numbers = np.array([*map(NAMES.index, _IN_OVITO)])
        found.template[:] = numbers[np.asarray(data.particles["Structure Type"])]
        fits = found.template > 0
        found.rmsd[fits] = np.asarray(data.particles["RMSD"])[fits]
        found.orientation[fits] = np.asarray(data.particles["Orientation"])[fits]
        if rule.lists_neighbours:
            pairs = _neighbours(tile, found.template, library.load().data.PTMNeighborFinder(data))
    return found, pairs, np.bincount(found.template[tile.is_own], minlength=len(NAMES))


def _neighbours(tile: Tile, kinds: Array, finder: Any) -> list[Array]:
    ids, pairs = tile.arrays[IDS], []
    for kind in np.intersect1d(kinds, LATTICES):
        rows = np.flatnonzero(kinds == kind)
        own, names = tile.is_own[rows], ids[rows]
        for others in finder.find_all(_IN_OVITO.index(NAMES[kind])).T:
            pairs.append(np.array([rows, others], np.int32)[:, own & (names < ids[others])])
    return pairs


@lockstep.task
def add_counts(counts: list[Array]) -> Array:
    return sum(counts, np.zeros(len(NAMES), np.int64))


@lockstep.task
def name_counts(counts: Array, names: tuple[str, ...]) -> dict[str, int]:
    return {name: int(counts[NAMES.index(name)]) for name in (*names, "other")}


@lockstep.task
def matches_for_senders(tile: Tile, matches: Matches, names: list[str]) -> Parcel:
    arrays = {IDS: tile.arrays[IDS]} | {name: getattr(matches, name) for name in names}
    return Parcel(tile.arrays[SENDER][tile.is_own], take(arrays, np.flatnonzero(tile.is_own)))
