"""Declares one step's analysis: which measurements run, and what each hands to the next."""

import math
from collections.abc import Container
from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import custom, dump, halo
from lockstep.apps.analysis.custom import UserFunction, Workshop
from lockstep.apps.analysis.measures import clusters, far_pairs, mechanics, pairs, structure
from lockstep.apps.analysis.measures.centrosymmetry import centrosymmetry_of
from lockstep.apps.analysis.measures.displacement import declare_displacement
from lockstep.apps.analysis.measures.shells import GAP, agree_on_gap, has_gap
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.analysis.settings import (
    AnalysisSettings,
    Distances,
    in_view,
    settings_of_views,
    widest_default,
)
from lockstep.apps.analysis.surroundings import Region
from lockstep.apps.analysis.view import Moment, View
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.snapshot import System, Vector
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.kernels.kernel import Array

_CLUSTER_ARRAYS = ("cluster", "cluster_size")
_MADE_OF = {
    "kinetic_energies": (mechanics.kinetic_energies, ("masses", snapshot.VELOCITIES)),
    "stresses": (mechanics.stresses, ("masses", snapshot.VELOCITIES, snapshot.VIRIALS)),
}


class Analysis:
    """Make it while the program loads: it checks the settings and reads the user's files.

    `replicas` is how many copies of the system share one result. `arrays` are the names of further
    blocks in the snapshot, with a row for each atom. `needs` then says which of them are used.
    Centrosymmetry looks at least as far as `shells`, for a system whose cutoff is only a guess.
    """

    def __init__(
        self,
        system: System,
        settings: AnalysisSettings,
        replicas: int = 1,
        *,
        arrays: Container[str] = (),
        shells: float = 0,
    ) -> None:
        self.system = system
        self._settings = settings
        views = settings_of_views(settings)
        self._distances = distances = Distances(system, views[""])
        distances.centrosymmetry = settings.structure_distance or max(system.cutoff, shells)
        self._rule = pairs.PairRule(distances.rdf, settings.rdf_bins, distances.neighbour)
        self._near = self._rule._replace(rdf_bins=0) if distances.rdf_is_far else self._rule

        own = Workshop(arrays)
        self._measures = [UserFunction("measure", each, own) for each in _list(settings.measure)]
        self._totals = [UserFunction("total", each, own) for each in _list(settings.total)]
        self._views = []
        for name, chosen in views.items():
            try:
                self._views.append(View(name, system, chosen, own))
            except ProgramError as error:
                raise in_view(name, error) from None
        self._has_own_code = bool(own.files)

        self.needs = {name for each in self._measures + self._totals for name in each.parameters}
        self.needs.update(
            *(each.needs for each in self._views), ["structure"] * settings.structures
        )
        self.needs.update(*(_MADE_OF[name][1] for name in self.needs & _MADE_OF.keys()))
        self._picture_depth = max(each.depth for each in self._views)

        if self._measures and system.atoms > custom.GATHERED_ATOMS_MAX:
            raise ProgramError(
                f"analysis.measure gathers all atoms on one core, at most "
                f"{custom.GATHERED_ATOMS_MAX:,}, not {system.atoms:,}; use analysis.total"
            )
        if whole := [v for v in views.values() if v.dump_every and not (v.show or v.hide)]:
            frames = sum(4 * v.width * v.height for v in views.values() if v.frame_every)
            row_bytes = sum(dump.row_bytes(each.dump_columns) for each in whole)
            dump.check_fits(replicas * system.atoms, row_bytes, replicas * frames + (4 << 20))

    def declare(self, step: lockstep.AnalysisStep) -> None:
        self.declare_in(step, self.system, (True, True, True), self.system.timestep(step.number))

    def declare_in(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        periodic: halo.Periodic,
        timestep: int,
        time: float | None = None,
        number: int | None = None,
    ) -> None:
        """Like `declare`, for a box that changes during the run.

        `time` is for a timestep that varies, and `number` for the snapshot of another run's step.
        """
        halo.check_partitions(step, system)
        settings, values = self._settings, Values(step)
        time = timestep * system.dt if time is None else time
        now = Moment(step.number if number is None else number, timestep, time, system, periodic)
        origin, lengths = system.true_box
        values |= {"origin": np.array(origin), "lengths": np.array(lengths)}
        values |= {"step": now.number, "timestep": timestep, "periodic": np.array(periodic)}
        values[custom.REGION] = Region.of(system, step.partition, self._distances.reach)
        if "masses" in self.needs and "masses" not in step.names:
            values["masses"] = masses_of(values[snapshot.TYPES], system.masses)
        for name in sorted(self.needs & _MADE_OF.keys()):
            make, parts = _MADE_OF[name]
            values[name] = make(*(values[part] for part in parts), system.units)

        ids, positions = values[snapshot.IDS], values[snapshot.POSITIONS]
        bounds = system.bounds(step.partition).tolist()
        distances, rule, near_rule = self._distances, self._rule, self._near
        by_gap = has_gap(step) and not settings.neighbour_distance
        neighbour = widest_default(self.system) if by_gap else distances.neighbour  # At most.
        shells = distances.structure(system, neighbour) * ("structure" in self.needs)
        opposite, searched = distances.centrosymmetry, shells
        if by_gap:
            near_rule, searched = up_to_gap(
                agree_on_gap(step, step.snapshot(GAP)), neighbour, near_rule, distances, system
            )
        reach = max(distances.halo, neighbour, shells, opposite * ("centrosymmetry" in self.needs))
        around = halo.Around.within(system, step.partition, periodic, reach, self._picture_depth)
        depth = max(reach, self._picture_depth)
        border, rows = halo.find_border(positions, values[snapshot.TYPES], bounds, depth)
        per_atom = not self.needs.isdisjoint(_CLUSTER_ARRAYS)
        to_label = (ids, rows) if settings.clusters or per_atom else None
        examine = find_neighbours.options(outputs=5 if to_label else 3)
        ghosts, counts, values["coordination"], *labelled = examine(
            positions, around.swap(step, border), around, system.lengths, near_rule, to_label
        )
        counts, far = step.reduce(np.add, counts), None
        if self._distances.rdf_is_far:
            far = far_pairs.declare_histogram(step, system, periodic, rule)
        step.publish_all(pairs.summarise_pairs(counts, math.prod(lengths), rule, far))
        if labelled:
            arrays = clusters.declare_clusters(step, around, ids, labelled, ghosts, per_atom)
            values.update(zip(_CLUSTER_ARRAYS, arrays, strict=False))
        if (moved := "displacement" in self.needs) or settings.msd:
            values["displacement"] = declare_displacement(step, around, system.lengths, moved)
        near = (positions, ghosts, system.lengths)
        if shells:
            values["structure"], counts = structure.declare(step, around, near, rows, searched)
            values["structures"] = structure.name_counts(step.reduce(np.add, counts))
            step.publish("structures", values["structures"])
        values.makers["centrosymmetry"] = lambda: self._centrosymmetry(*near, opposite)

        for function in self._measures:
            function.declare_measure(step, values)
        for function in self._totals:
            function.declare_total(step, values)
        for view in self._views:
            view.declare(step, now, values, ghosts, (around, rows))

    def _centrosymmetry(self, *near: Any) -> Any:
        return centrosymmetry_of(*near, self._settings.centrosymmetry_neighbours)

    def warm_up(self) -> None:
        """Compiles or loads the kernels, by analysing one atom."""
        ids, types = np.ones(1, np.int64), np.ones(1, np.int32)
        positions = self.system.bounds(0).mean(axis=0, keepdims=True)
        border, rows = halo.find_border(positions, types, self.system.bounds(0).tolist(), 0.0)
        around = halo.Around(lockstep.Grid((1, 1, 1)), 0)
        ghosts, _, _, components, labels = find_neighbours(
            positions, [border], around, self.system.lengths, self._rule, (ids, rows)
        )
        clusters.merge_censuses([clusters.take_census(components, ghosts, [labels])], False)
        if self._distances.rdf_is_far:
            found = far_pairs.gather(positions, [border], around, self.system.lengths, self._rule)
            far_pairs.count_share(found, self._rule, 0, 1)
        if "structure" in self.needs:
            *found, arms = structure.identify(positions, ghosts, self.system.lengths, rows, 1.0)
            structure.add_diamond(*found, ghosts, [arms])
        if "centrosymmetry" in self.needs:
            self._centrosymmetry(positions, ghosts, self.system.lengths, 1.0)
        if self._has_own_code:
            with exact_numpy():
                pass
        for renderer in filter(None, (each.renderer for each in self._views)):
            renderer.warm_up(self.system, positions, types, ghosts)


@lockstep.task
def find_neighbours(
    positions: Array,
    borders: list[Array],
    around: halo.Around,
    lengths: Vector,
    rule: pairs.PairRule,
    to_label: tuple[Array, Array] | None,
) -> tuple[Any, ...]:
    """All that follows from the borders, as one task, because each part alone is too short."""
    ghosts = halo.collect_halo(borders, around)
    counts, coordination, roots = pairs.count_pairs(positions, ghosts, lengths, rule)
    labelled = clusters.label_components(roots, *to_label) if to_label else ()
    return ghosts, counts, coordination, *labelled


@lockstep.task(outputs=2)
def up_to_gap(
    gap: float, most: float, rule: pairs.PairRule, distances: Distances, system: System
) -> tuple[pairs.PairRule, float]:
    """The rule for near pairs, and how far to look for a structure."""
    neighbour = min(gap or rule.neighbour_distance, most)
    return rule._replace(neighbour_distance=neighbour), distances.structure(system, neighbour)


@lockstep.task
def masses_of(types: Array, masses: tuple[float, ...]) -> Array:
    return np.take(masses, types - 1)


def _list(names: str | list[str]) -> list[str]:
    return [names] if isinstance(names, str) else names
