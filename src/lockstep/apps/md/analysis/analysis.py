"""Declares one step's analysis: which measurements run, and what each hands to the next."""

from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis import clusters, custom, dump, far_pairs, halo, pairs
from lockstep.apps.md.analysis.custom import UserFunction
from lockstep.apps.md.analysis.displacement import declare_displacement
from lockstep.apps.md.analysis.render.colours import Colouring
from lockstep.apps.md.analysis.render.frame import Renderer
from lockstep.apps.md.analysis.settings import AnalysisSettings, Distances, is_due
from lockstep.apps.md.analysis.surroundings import Region
from lockstep.apps.md.exact_numpy import exact_numpy
from lockstep.apps.md.kernel import Array
from lockstep.apps.md.snapshot import System, Vector

_CLUSTER_ARRAYS = ("cluster", "cluster_size")


class Analysis:
    """Make it while the program loads: it checks the settings and reads the user's files.

    `replicas` is how many copies of the system share one result.
    """

    def __init__(self, system: System, settings: AnalysisSettings, replicas: int = 1) -> None:
        self.system = system
        self._settings = settings
        self._distances = distances = Distances(system, settings)
        self._rule = pairs.PairRule(distances.rdf, settings.rdf_bins, distances.neighbour)
        self._near = self._rule._replace(rdf_bins=0) if distances.rdf_is_far else self._rule

        files: dict[str, dict[str, Any]] = {}
        self._measures = [UserFunction("measure", each, files) for each in _list(settings.measure)]
        self._totals = [UserFunction("total", each, files) for each in _list(settings.total)]
        self._needs = {name for each in self._measures + self._totals for name in each.parameters}
        if settings.frame_every:
            self._colouring = Colouring(system, settings, files)
            self._renderer = Renderer(system, settings, distances)
            self._needs.update(self._colouring.needs)

        self._has_own_code = bool(files)

        if self._measures and system.atoms > custom.GATHERED_ATOMS_MAX:
            raise ProgramError(
                f"analysis.measure gathers all atoms on one core, at most "
                f"{custom.GATHERED_ATOMS_MAX:,}, not {system.atoms:,}; use analysis.total"
            )
        if settings.dump_every:
            frame_bytes = 4 * settings.width * settings.height * bool(settings.frame_every)
            dump.check_fits(replicas * system.atoms, replicas * frame_bytes + (4 << 20))

    def declare(self, step: lockstep.AnalysisStep) -> None:
        self.declare_in(step, self.system, (True, True, True), self.system.timestep(step.number))

    def declare_in(
        self, step: lockstep.AnalysisStep, system: System, periodic: halo.Periodic, timestep: int
    ) -> None:
        """Like `declare`, for a box that changes during the run. The camera stays where it was."""
        settings = self._settings
        values: dict[str, Any] = {name: step.snapshot(name) for name in step.names}
        values |= {"origin": np.array(system.origin), "lengths": np.array(system.lengths)}
        values |= {"step": step.number, "timestep": timestep}
        values[custom.REGION] = Region.of(system, step.partition, self._distances.reach)
        if "masses" in self._needs:
            values["masses"] = masses_of(values[snapshot.TYPES], system.masses)

        ids, positions = values[snapshot.IDS], values[snapshot.POSITIONS]
        bounds = system.bounds(step.partition).tolist()
        border, rows = halo.find_border(
            positions, values[snapshot.TYPES], bounds, self._distances.halo
        )
        per_atom = not self._needs.isdisjoint(_CLUSTER_ARRAYS)
        to_label = (ids, rows) if settings.clusters or per_atom else None
        examine = find_neighbours.options(outputs=5 if to_label else 3)
        where = (system.grid, step.partition, periodic)
        ghosts, counts, values["coordination"], *labelled = examine(
            positions, halo.swap(step, border), where, system.lengths, self._near, to_label
        )
        counts, far = step.reduce(np.add, counts), None
        if self._distances.rdf_is_far:
            far = far_pairs.declare_histogram(step, system, periodic, self._rule)
        step.publish_all(pairs.summarise_pairs(counts, system.volume, self._rule, far))
        if labelled:
            arrays = clusters.declare_clusters(step, ids, labelled, ghosts, per_atom)
            values.update(zip(_CLUSTER_ARRAYS, arrays, strict=False))
        if (moved := "displacement" in self._needs) or settings.msd:
            values["displacement"] = declare_displacement(step, system.lengths, moved)

        for function in self._measures:
            function.declare_measure(step, values)
        for function in self._totals:
            function.declare_total(step, values)
        if is_due(settings.frame_every, step.number):
            colours = self._colouring.declare(step, values)
            self._renderer.at(step.number).declare(step, system, ghosts, colours)
        if is_due(settings.dump_every, step.number):
            dump.declare_dump(step, system, periodic, timestep)

    def warm_up(self) -> None:
        """Compiles or loads the kernels, by analysing one atom."""
        ids, types = np.ones(1, np.int64), np.ones(1, np.int32)
        positions = self.system.bounds(0).mean(axis=0, keepdims=True)
        border, rows = halo.find_border(positions, types, self.system.bounds(0).tolist(), 0.0)
        where = (lockstep.Grid((1, 1, 1)), 0, (True, True, True))
        ghosts, _, _, components, labels = find_neighbours(
            positions, [border], where, self.system.lengths, self._rule, (ids, rows)
        )
        clusters.resolve_clusters(clusters.take_census(components, ghosts, [labels]))
        if self._distances.rdf_is_far:
            found = far_pairs.gather(positions, [border], where, self.system.lengths, self._rule)
            far_pairs.count_share(found, self._rule, 0, 1)
        if self._has_own_code:
            with exact_numpy():
                pass
        if self._settings.frame_every:
            self._renderer.warm_up(self.system, positions, types, ghosts)


@lockstep.task
def find_neighbours(
    positions: Array,
    borders: list[Array],
    where: tuple[lockstep.Grid, int, halo.Periodic],
    lengths: Vector,
    rule: pairs.PairRule,
    to_label: tuple[Array, Array] | None,
) -> tuple[Any, ...]:
    """All that follows from the borders, as one task, because each part alone is too short."""
    ghosts = halo.collect_halo(borders, *where)
    counts, coordination, roots = pairs.count_pairs(positions, ghosts, lengths, rule)
    labelled = clusters.label_components(roots, *to_label) if to_label else ()
    return ghosts, counts, coordination, *labelled


@lockstep.task
def masses_of(types: Array, masses: tuple[float, ...]) -> Array:
    return np.take(masses, types - 1)


def _list(names: str | list[str]) -> list[str]:
    return [names] if isinstance(names, str) else names
