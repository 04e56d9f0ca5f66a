"""Checks which of these measurements the settings ask for, and declares them."""

import importlib
import math
from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.materials import (
    dislocations,
    grains,
    library,
    reference,
    sites,
    strain,
    surface,
    templates,
    tiles,
)
from lockstep.apps.analysis.materials.bearings import Given
from lockstep.apps.analysis.materials.tiles import Tiling
from lockstep.apps.analysis.measures.pairs import PairRule
from lockstep.apps.analysis.quantities import MEASURED_BY, Values
from lockstep.apps.analysis.settings import AnalysisSettings, Distances
from lockstep.apps.atoms.snapshot import IDS, IMAGES, POSITIONS, System

TILE_ATOMS = (30_000, 120_000)
"""The fewest and the most. Small tiles keep more cores busy, and large ones have fewer ghosts."""
_TILES = 64
LINE_TILE_ATOMS = 200_000
"""Dislocations in a grain boundary depend on the cuts, so these are as few as memory allows."""
_TEMPLATE_DEPTH, LINE_DEPTH, _SITE_DEPTH = 3.0, 10.0, 1.5  # In atomic spacings.
_PROBE_MAX, _LINE_SIDE_MIN = 10, 14  # Likewise.
_STAYS = 0.4  # Likewise. The faces of a Wigner-Seitz cell lie further from its site.
_SPARSEST = 3  # Templates have no scale, so they also fit a gas that begins as a lattice.


class Wishes(NamedTuple):
    """Of one step."""

    needs: set[str]
    skipped: frozenset[str]
    has_images: bool


class MaterialSurvey:
    def __init__(self, system: System, settings: AnalysisSettings, distances: Distances) -> None:
        self._settings, self._shell_max = settings, distances.shell_max(distances.neighbour)
        chosen = settings.templates or settings.grains
        usual = ("fcc", "hcp", "bcc") * bool(chosen)
        self._templates = usual if isinstance(chosen, bool) else tuple(dict.fromkeys(chosen))
        keys = ("templates", "grains", "surface", "dislocations")
        self._by_library = [key for key in keys if getattr(settings, key)]
        self.is_wanted = bool(self._by_library or settings.has_reference)
        self._check(system)
        usually = AnalysisSettings()
        for key, switches in {
            "rmsd_max": ("templates", "grains"),
            "grain_angle": ("grains",),
            "grain_atoms_min": ("grains",),
            "probe_radius": ("surface",),
            "strain_distance": ("strain",),
            "reference": ("strain", "vacancies"),
            "partial_rdf": ("rdf_bins",),
        }.items():
            is_set = getattr(settings, key) != getattr(usually, key)
            if is_set and not any(getattr(settings, each) for each in switches):
                raise ProgramError(f"analysis.{key} needs {' or '.join(switches)}")
        most = _PROBE_MAX * _spacing_max(system, distances.neighbour)
        if (settings.probe_radius or 0) > most:
            raise ProgramError(f"analysis.probe_radius can be {most:.3g} at most for these atoms")
        if self._by_library:
            library.load()

    def _check(self, system: System) -> None:
        if self._by_library and system.dimensions == 2:
            raise ProgramError(f"analysis.{self._by_library[0]} needs three dimensions")

    def warm_up(self, system: System) -> None:
        settings = self._settings
        if self._by_library:
            library.load()
        if settings.grains or settings.dislocations or settings.vacancies:
            for name in ("scipy.spatial", "scipy.sparse.csgraph"):
                importlib.import_module(name)
        if settings.strain:
            one = np.zeros((1, 9)), np.ones(1, bool)
            strain.sum_neighbours(*one, (0, 0, 0), 1.0)

    def declare(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        values: Values,
        wishes: Wishes,
        rule: Any,
        neighbour_max: float,
    ) -> None:
        """Adds the per-atom arrays among `needs` to `values`.

        `rule` has the neighbour distance. It is a block if that is measured during the run.
        """
        self._check(system)
        settings, ids, (needs, skipped, has_images) = self._settings, values[IDS], wishes
        has_grains = settings.grains and "grains" not in skipped
        has_templates = settings.templates or not needs.isdisjoint(MEASURED_BY["templates"])
        atoms, volume = {IDS: ids, POSITIONS: values[POSITIONS]}, math.prod(system.true_box.lengths)
        mean = float(f"{(volume / max(system.atoms, 1)) ** (1 / 3):.3g}")
        is_measured = isinstance(rule, lockstep.Block)
        spacing = min(mean, _spacing_max(system, system.cutoff if is_measured else neighbour_max))
        count = system.atoms / np.clip(system.atoms / _TILES, *TILE_ATOMS)
        count *= (room := min(round((mean / spacing) ** 3, 1), 8))  # Some will be empty.

        def hand_back(parcels: list[Any], blanks: dict[str, Any]) -> None:
            if wanted := {name: np.array(each) for name, each in blanks.items() if name in needs}:
                values.update(tiles.declare_return(step, parcels, ids, wanted))

        if self._templates and (has_grains or (has_templates and "templates" not in skipped)):
            depth = max(_TEMPLATE_DEPTH * min(mean, _SPARSEST * spacing), self._shell_max)
            with lockstep.naming("grains" if has_grains else "templates"):
                mine = tiles.declare(step, Tiling.of(system, count, depth, 2 * depth), atoms)
                matching = templates.Rule(self._templates, settings.rmsd_max, settings.grains)
                matches, pairs, counts = templates.declare(step, mine, matching)
                values[templates.COUNTS] = counts
                step.publish("templates", counts)
                values.update(templates.declare_per_atom(step, mine, matches, ids, needs))
                if has_grains:
                    limits = settings.grain_angle, settings.grain_atoms_min
                    hand_back(grains.declare(step, mine, matches, pairs, *limits), {"grain": 0})
        if settings.surface and "surface" not in skipped:
            depth = 2.05 * (settings.probe_radius or neighbour_max)
            tiling = Tiling.of(system, count, depth)
            with lockstep.naming("surface"):
                mine = tiles.declare(step, tiling, atoms, step.partitions // 3)
                surface.declare(
                    step, mine, settings.probe_radius or _neighbour_distance(rule), volume
                )
        if (lattice := settings.dislocations) and "dislocations" not in skipped:
            few = system.atoms / LINE_TILE_ATOMS
            few = few * room if few > 1.25 else 1
            tiling = Tiling.of(system, few, LINE_DEPTH * spacing, _LINE_SIDE_MIN * spacing)
            with lockstep.naming("dislocations"):
                mine = tiles.declare(step, tiling, atoms, 2 * step.partitions // 3)
                values[dislocations.LINES] = dislocations.declare(
                    step, tiling, mine, lattice, spacing
                )
        if settings.has_reference:
            cutoff = settings.strain_distance or _neighbour_distance(rule)
            depth = max(settings.strain_distance or neighbour_max, _SITE_DEPTH * spacing)
            tolerance = _STAYS * min(system.spacing, _spacing_max(system, neighbour_max))
            compared = [each for each in ("strain", "vacancies") if getattr(settings, each)]
            given = Given(system, has_images and IMAGES in values, tolerance)
            with lockstep.naming(" and ".join(compared)):
                then = reference.declare(
                    step, given, values, settings.reference, depth, follows_atoms=settings.strain
                )
                if settings.strain and "strain" not in skipped:
                    hand_back(
                        [strain.declare(step, then, system.dimensions, cutoff)], strain.BLANKS
                    )
                if settings.vacancies and "vacancies" not in skipped:
                    hand_back([sites.declare(step, [*atoms.values()], then)], {"occupancy": 0})


def _spacing_max(system: System, neighbour: float) -> float:
    """That of condensed matter. The mean spacing is too long beside a vacuum."""
    return 0.85 * max(neighbour, system.cutoff / 2)


@lockstep.task
def _neighbour_distance(rule: PairRule) -> float:
    return rule.neighbour_distance
