"""Declares one step's analysis: which measurements run, and what each hands to the next."""

import contextlib
import dataclasses
import functools
import json
from collections.abc import Collection, Container, Mapping
from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import custom, halo, periods, placing, steered
from lockstep.apps.analysis.custom import UserFunction, Workshop
from lockstep.apps.analysis.materials.survey import MaterialSurvey, Wishes
from lockstep.apps.analysis.measures import (
    clusters,
    displacement,
    far_pairs,
    mechanics,
    pairs,
    partial_pairs,
    structure,
)
from lockstep.apps.analysis.measures.centrosymmetry import centrosymmetry_of
from lockstep.apps.analysis.measures.shells import GAP, agree_on_gap, gap_max, has_gap
from lockstep.apps.analysis.periods import CLUSTER_ARRAYS, Periods
from lockstep.apps.analysis.quantities import MEASURED_BY, Values
from lockstep.apps.analysis.render import bonds
from lockstep.apps.analysis.settings import (
    AnalysisSettings,
    Distances,
    in_view,
    listed,
    settings_of_views,
)
from lockstep.apps.analysis.surroundings import Region
from lockstep.apps.analysis.view import Moment, View
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import Prism
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.kernels import compiling
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.kernels.kernel import Array

_ALWAYS = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS)
_UNWRAPPING, _AS_SAVED = (snapshot.POSITIONS, snapshot.IMAGES), "as saved: "
_NEW_DISTANCES = (0, 8, 1)
_NO_NEIGHBOURS = (
    "the first particles are too sparse or too crowded for atoms in these units: "
    "set analysis.neighbour_distance"
)
_MADE_OF = {
    "kinetic_energies": (mechanics.kinetic_energies, ("masses", snapshot.VELOCITIES)),
    "stresses": (mechanics.stresses, ("masses", snapshot.VELOCITIES, snapshot.VIRIALS)),
}


class Analysis:
    """Make it while the program loads: it checks the settings and reads the user's files.

    `arrays` are the names of further blocks in the snapshot, with a row for each atom. `needs` then
    says which of them are used.
    Centrosymmetry looks at least as far as `shells`, for a system whose cutoff is only a guess.
    `saved` names the blocks that every snapshot has, used or not, which steering can thus ask for.
    `atoms_max` is for a system that will grow.
    """

    is_foreign = False
    """Whether other code than Lockstep's has saved the atoms."""
    _periods = Periods()  # For an analysis that an earlier release has stored.

    def __init__(
        self,
        system: System,
        settings: AnalysisSettings,
        *,
        arrays: Container[str] = (),
        shells: float = 0,
        saved: Collection[str] = (),
        workshop: Workshop | None = None,
        atoms_max: int = 0,
    ) -> None:
        self.system = system
        self._atoms_max = atoms = max(system.atoms, atoms_max)
        self._settings, self.has_reference = settings, settings.has_reference
        views = settings_of_views(settings)
        self._distances = distances = Distances(system, views[""])
        self._opposite = distances.centrosymmetry(max(system.cutoff, shells))
        self._rule = pairs.PairRule(distances.rdf, settings.rdf_bins, distances.neighbour)
        self._near = self._rule._replace(rdf_bins=0) if distances.rdf_is_far else self._rule

        if settings.partial_rdf:
            partial_pairs.check(system, settings.rdf_bins)
        self._survey = MaterialSurvey(system, settings, distances)
        measured = {e for key, some in MEASURED_BY.items() if getattr(settings, key) for e in some}
        if taken := sorted(name for name in measured if name in arrays):
            raise ProgramError(f"the analysis measures {taken[0]!r}, so rename your own array")

        self._workshop = own = workshop or Workshop(arrays)
        own.measured = measured
        self._shells, self._saved = shells, saved
        self._measures = [UserFunction("measure", each, own) for each in listed(settings.measure)]
        self._totals = [UserFunction("total", each, own) for each in listed(settings.total)]
        self._views = []
        for name, chosen in views.items():
            try:
                self._views.append(View(name, system, chosen, own))
            except ProgramError as error:
                raise in_view(name, error) from None
        self._functions = own.functions
        self._periods = Periods.of(settings, self._measures + self._totals, self._views)
        if any(system.tilts):
            self.check_for_tilts()

        self.needs = {name for each in self._measures + self._totals for name in each.parameters}
        self.needs.update(
            *(each.needs for each in self._views), ["structure"] * settings.structures
        )
        self.needs.update(*(_MADE_OF[name][1] for name in self.needs & _MADE_OF.keys()))
        self._picture_depth = max(each.depth for each in self._views)
        for name in sorted(self.needs & own.lacking.keys()):
            raise ProgramError(f"[analysis] needs {name}, {own.lacking[name]}")
        needs_neighbours = self._survey.is_wanted or not self.needs.isdisjoint(CLUSTER_ARRAYS)
        if needs_neighbours and not distances.neighbour:
            raise ProgramError(_NO_NEIGHBOURS)

        if self._measures and atoms > custom.GATHERED_ATOMS_MAX:
            raise ProgramError(
                f"analysis.measure gathers all atoms on one core, at most "
                f"{custom.GATHERED_ATOMS_MAX:,}, not {atoms:,}; use analysis.total"
            )

    def notes(self) -> list[str]:
        """For the first lines of a run that goes on with other distances than it may have had."""
        if (lockstep.earlier_release(parts=3) or _NEW_DISTANCES) >= _NEW_DISTANCES:
            return []
        return [
            "Changed analysis: before 0.8.1, its default distances were chosen otherwise. From "
            f"here on, neighbours lie within {self._distances.neighbour:g}, and g(r) ends at "
            f"{self._distances.rdf:g}."
        ]

    def check_for_tilts(self) -> None:
        """Refuses what would be wrong in a tilted box. Call it early if one is yet to come."""
        for function in self._functions:
            function.check_for_tilts()

    def check_length(self, steps: int) -> None:
        if (wanted := self._settings.reference) and wanted >= steps:
            raise ProgramError(f"analysis.reference is step {wanted}, but the last is {steps - 1}")

    def steered(self, steering: Mapping[str, Any]) -> "Analysis":
        """This analysis with some keys of its table changed. It serves as `check_steering`."""
        settings = self._periods.without_dropped(steered.changed(self._settings, steering))
        own = self._workshop.closed(steered.sent_in(steering))
        new = type(self)(
            self.system,
            settings,
            shells=self._shells,
            workshop=own,
            atoms_max=self._atoms_max,
        )
        follows_atoms = settings.msd or "displacement" in self.needs
        steered.require_saved(new.needs - {*self.needs, *self._saved}, own.arrays, follows_atoms)
        new.needs |= self.needs & {"displacement"}  # A later change may want it back.
        return new

    def declare(self, step: lockstep.AnalysisStep) -> None:
        """For pieces that have the atoms of their cells, in a box that never changes."""
        halo.check_partitions(step, self.system)
        placing.declare_check(step, self.system)
        self.declare_in(step, self.system, self.system.timestep(step.number))

    def declare_in(
        self, step: lockstep.AnalysisStep, system: System, timestep: Any, time: Any = None
    ) -> None:
        """Like `declare`, with the box of this step. `time` is for a timestep that varies.

        If the timestep and time are blocks, the graph may serve later steps.
        """
        number = step.counter if isinstance(timestep, lockstep.Block) else step.number
        self.declare_at(step, Moment(number, timestep, time, system))

    def declare_anywhere(
        self, step: lockstep.AnalysisStep, system: System, timestep: int, time: float | None = None
    ) -> None:
        """Like `declare_in`, for pieces that have any atoms, even beyond the box's faces.

        All pieces must have the same blocks. The grid needs a cell for each partition, and may
        change from step to step. The fewest atoms travel if the pieces are much like the cells.
        """
        self.declare_at(step, Moment(step.number, timestep, time, system, is_placed=False))

    def declare_at(self, step: lockstep.AnalysisStep, now: Moment) -> None:
        steering = steered.summed(step.steering)
        chosen = _steered(self, json.dumps(steering)) if steering else self
        chosen._declare(step, now)

    def _declare(self, step: lockstep.AnalysisStep, now: Moment) -> None:
        system, settings, values = now.system, self._settings, Values(step)
        halo.check_partitions(step, system)
        if self.is_foreign:
            system = dataclasses.replace(system, history=None)
        if any(system.tilts):
            self.check_for_tilts()
        prism, box = system.prism, system.true_box
        skipped = now.when(step, self._periods.skipped) if self._periods.every else frozenset[str]()
        needs = periods.without(self.needs, skipped)
        follows_atoms = settings.msd or "displacement" in self.needs
        if follows_atoms:
            step.snapshot(snapshot.IMAGES)  # It refuses a piece without them.
        if not now.is_placed:
            used = {*_ALWAYS, *self.needs, *_UNWRAPPING * self.has_reference}
            names = sorted(values.keys() & used - {*custom.CONSTANTS})
            blocks = {name: values[name] for name in names}
            if follows_atoms:
                blocks |= {_AS_SAVED + name: values[name] for name in _UNWRAPPING}
            values |= placing.declare(step, system, blocks)
        values |= {"origin": np.array(box.origin), "lengths": np.array(box.lengths)}
        values |= {"box_vectors": box.vectors, "periodic": np.array(system.periodic)}
        values |= {"step": now.number, "timestep": now.timestep}
        values[custom.REGION] = Region.of(system, step.partition, self._distances.reach)
        if "masses" in self.needs and "masses" not in step.names:
            values["masses"] = masses_of(values[snapshot.TYPES], system.masses)
        for name in sorted(self.needs & _MADE_OF.keys()):
            make, parts = _MADE_OF[name]
            values[name] = make(*(values[part] for part in parts), system.units)

        ids, positions = values[snapshot.IDS], values[snapshot.POSITIONS]
        distances, rule, near_rule = self._distances, self._rule, self._near
        if "rdf" in skipped:
            rule, near_rule = rule._replace(rdf_bins=0), near_rule._replace(rdf_bins=0)
        atoms, neighbour = [ids, positions], distances.neighbour
        is_settled = settings.neighbour_distance or not neighbour
        gap = None if is_settled else self.declare_first_gap(step, now, atoms)
        if gap is not None:  # Only tasks will know it, so the halo must hold any.
            neighbour = gap_max(self.system)
            near_rule = up_to_gap(gap, neighbour, near_rule)
        searched = distances.structure(system)
        reach = max(distances.halo, neighbour, searched[1] * ("structure" in needs))
        reach = max(reach, self._opposite * ("centrosymmetry" in self.needs))
        reach = max(reach, distances.longest_bond * any(each.has_bonds for each in self._views))
        around = halo.Around.within(system, step.partition, reach, self._picture_depth)
        core = halo.core_of(system, step.partition, max(reach, self._picture_depth))
        border, rows = halo.find_border(positions, values[snapshot.TYPES], prism, core)
        per_atom = not needs.isdisjoint(CLUSTER_ARRAYS)
        has_clusters = per_atom or (settings.clusters and "clusters" not in skipped)
        to_label = (ids, rows) if has_clusters and distances.neighbour else None
        with lockstep.naming("neighbours"):
            examine = find_neighbours.options(outputs=5 if to_label else 3)
            ghosts, counts, values["coordination"], *labelled = examine(
                positions, around.swap(step, border), around, prism, near_rule, to_label
            )
        counts, far = step.reduce(np.add, counts), None
        if self._distances.rdf_is_far and rule.rdf_bins:
            with lockstep.naming("rdf"):
                far = far_pairs.declare_histogram(step, system, values, rule)
        sides = box.lengths[: system.dimensions]
        step.publish_all(pairs.summarise_pairs(counts, sides, rule, near_rule, far))
        if not distances.neighbour:
            step.publish("neighbours_not_measured", _NO_NEIGHBOURS)
            del values["coordination"]
        if settings.partial_rdf and "partial_rdf" not in skipped:
            with lockstep.naming("partial_rdf"):
                partial_pairs.declare(step, system, values, self._rule)
        has_images = snapshot.IMAGES not in self._workshop.lacking
        wishes = Wishes(needs, skipped, has_images)
        self._survey.declare(step, system, values, wishes, near_rule, neighbour)
        if labelled:
            with lockstep.naming("clusters"):
                arrays = clusters.declare_clusters(step, around, ids, labelled, ghosts, per_atom)
            values.update(zip(CLUSTER_ARRAYS, arrays, strict=False))
        if follows_atoms:
            places = [values[_AS_SAVED * (not now.is_placed) + name] for name in _UNWRAPPING]
            are_near = now.is_placed or snapshot.STARTS not in step.names
            with lockstep.naming("msd"):
                squares, mean = displacement.declare(
                    step, prism, [ids, *places], around if are_near else None, self.is_foreign
                )
            step.publish("msd", mean)
            if "displacement" in self.needs:
                values["displacement"] = displacement.distances_of(squares)
        near = (positions, ghosts, prism)
        if "structure" in needs:
            with lockstep.naming("structures"):
                values["structure"], counts = structure.declare(step, around, near, rows, searched)
            values["structures"] = structure.name_counts(step.reduce(np.add, counts))
            step.publish("structures", values["structures"])
        values.makers["centrosymmetry"] = lambda: self._centrosymmetry(*near, self._opposite)
        values.makers[bonds.FOUND] = lambda: bonds.declare_bonds(
            step, values, near, (around, rows), distances.longest_bond
        )

        for function in (each for each in self._measures if each.name not in skipped):
            function.declare_measure(step, values)
        for function in (each for each in self._totals if each.name not in skipped):
            function.declare_total(step, values)
        for view in self._views:
            with lockstep.naming(view.purpose):
                view.declare(step, now, values, ghosts, (around, rows))

    def declare_first_gap(self, step: lockstep.AnalysisStep, now: Moment, atoms: list[Any]) -> Any:
        """A block of the default neighbour distance, if that is measured while the run goes on."""
        return agree_on_gap(step, step.snapshot(GAP)) if has_gap(step) else None

    def _centrosymmetry(self, *near: Any) -> Any:
        usual = 12 if self.system.dimensions == 3 else 6
        with lockstep.naming("centrosymmetry"):
            return centrosymmetry_of(*near, self._settings.centrosymmetry_neighbours or usual)

    def warm_up(self) -> None:
        """Compiles or loads the kernels, by analysing one atom."""
        ids, types = np.ones(1, np.int64), np.ones(1, np.int32)
        prism = self.system.prism
        positions = prism.tilted(self.system.bounds(0).mean(axis=0, keepdims=True))
        border, rows = halo.find_border(positions, types, prism, halo.core_of(self.system, 0, 0))
        around = halo.Around(lockstep.Grid((1, 1, 1)), 0)
        ghosts, _, _, components, labels = find_neighbours(
            positions, [border], around, prism, self._rule, (ids, rows)
        )
        clusters.merge_censuses([clusters.take_census(components, ghosts, [labels])], False)
        displacement.warm_up()
        if self._distances.rdf_is_far:
            found = far_pairs.gather(positions, [border], around, prism, self._rule)
            far_pairs.count_share(found, self._rule, 0, 1)
        if "structure" in self.needs:
            with contextlib.suppress(compiling.Taken):  # The renderer need not wait for it.
                *found, arms = structure.identify(positions, ghosts, prism, rows, (1.0, 1.0))
                structure.add_diamond(*found, ghosts, [arms])
        if "centrosymmetry" in self.needs:
            self._centrosymmetry(positions, ghosts, prism, 1.0)
        if self._settings.partial_rdf:
            partial_pairs.count_by_types(positions, types, [border], around, prism, self._rule, 1)
        self._survey.warm_up(self.system)
        if self._functions:
            with exact_numpy():
                pass
        for renderer in filter(None, (each.renderer for each in self._views)):
            renderer.warm_up(self.system, positions, types, ghosts)


@functools.lru_cache(maxsize=64)
def _steered(analysis: Analysis, steering: str) -> Analysis:
    return analysis.steered(json.loads(steering))


@lockstep.task
def find_neighbours(
    positions: Array,
    borders: list[Array],
    around: halo.Around,
    prism: Prism,
    rule: pairs.PairRule,
    to_label: tuple[Array, Array] | None,
) -> tuple[Any, ...]:
    """All that follows from the borders, as one task, because each part alone is too short."""
    ghosts = halo.collect_halo(borders, around)
    counts, coordination, roots = pairs.count_pairs(positions, ghosts, prism, rule)
    labelled = clusters.label_components(roots, *to_label) if to_label else ()
    return ghosts, counts, coordination, *labelled


@lockstep.task
def up_to_gap(gap: float | None, most: float, rule: pairs.PairRule) -> pairs.PairRule:
    """As `shells.with_gap`, for the rule of near pairs."""
    return rule._replace(neighbour_distance=gap) if gap and gap <= most else rule


@lockstep.task
def masses_of(types: Array, masses: tuple[float, ...]) -> Array:
    return np.take(masses, types - 1)
