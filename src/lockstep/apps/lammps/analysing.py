"""The live analysis of a script that runs on LAMMPS: sets it up, and declares each step's."""

import dataclasses
import math
from typing import Any, cast

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import Analysis, AnalysisSettings
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.materials import reference
from lockstep.apps.analysis.measures.displacement import CHANGES, ORIGINS, carried_origins
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.atoms.snapshot import ENERGIES, STARTS, VELOCITIES, VIRIALS, System
from lockstep.apps.lammps.driver import failures
from lockstep.apps.lammps.driver.replica import Replica, Report, failure_of
from lockstep.apps.lammps.gang import program as gang
from lockstep.apps.lammps.gang.pieces import GRID, IS_IDLE, WAS_SKIPPED
from lockstep.apps.lammps.run_file import Settings
from lockstep.apps.lammps.single_partition import Solo
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.apps.lammps.system import atoms, jumps, per_atom, renumbering
from lockstep.apps.lammps.system.sample import Counted, Sample


class Analyses:
    """Those of a replica's systems. Each that follows a `clear` has distances of its own."""

    def __init__(self, survey: ScriptSurvey, settings: Settings) -> None:
        self._settings = settings
        self._workshop = Workshop(per_atom.AnyName())
        self.first = _analysis_of(survey, settings, self._workshop)
        self._latest = repr(None), self.first

    def of(self, later: Counted | None) -> Analysis:
        if later is None:
            return self.first
        if self._latest[0] != repr(later):  # Masses may be NaN.
            self._latest = repr(later), self._made_for(*later)
        return self._latest[1]

    def _made_for(self, sample: Sample, count: int) -> Analysis:
        masses = sample.masses + self.first.system.masses[len(sample.masses) :]
        sample, settings = msgspec.structs.replace(sample, masses=masses), self._settings
        return Analysis(
            *analysed_as(sample, count, settings.timesteps_per_step, settings.analysis),
            shells=sample.outer_shells,
            saved=(VELOCITIES, ENERGIES),
            workshop=self._workshop.closed(),
        )


def _analysis_of(survey: ScriptSurvey, settings: Settings, own: Workshop) -> Analysis:
    assert survey.sample is not None
    system, chosen = analysed_as(
        survey.sample, survey.sampled_atoms, settings.timesteps_per_step, settings.analysis
    )
    analysis = Analysis(
        system,
        chosen,
        workshop=own,
        shells=survey.sample.outer_shells,
        saved=(VELOCITIES, ENERGIES),
        atoms_max=survey.atoms,
    )
    if VIRIALS in analysis.needs:
        raise ProgramError(
            f"{settings.input} runs on LAMMPS, where [analysis] has no stresses of its own. "
            "Define a `compute stress/atom`, and name its columns, such as c_stress[1]"
        )
    if ENERGIES in analysis.needs and survey.lacks_atom_energies_at:
        raise ProgramError(
            f"{survey.lacks_atom_energies_at}: its styles give no energies of single atoms, "
            "which [analysis] needs"
        )
    if survey.may_tilt:
        analysis.check_for_tilts()
    for name in per_atom.among(analysis.needs):
        if name in per_atom.AnyName() and name not in survey.defined and survey.knows_all_runs:
            what = "any" if name in per_atom.OF_SOME_SYSTEMS else "such a compute, fix or variable"
            raise ProgramError(
                f"[analysis] names {name}, but no run of {settings.input} has {what}"
            )
    return analysis


def analysed_as(
    sample: Sample, count: int, timesteps_per_step: int, settings: AnalysisSettings
) -> tuple[System, AnalysisSettings]:
    system = System(
        **sample.box.as_of_system(),
        grid=lockstep.Grid((1, 1, 1)),
        atoms=count,
        masses=sample.masses,
        type_names=tuple(str(kind + 1) for kind in range(len(sample.masses))),
        bonded_types=sample.bonded_types,
        units=sample.units,
        cutoff=sample.short_range(count, settings.neighbour_distance),
        dt=sample.dt,
        timesteps_per_step=timesteps_per_step,
    )
    return system, with_gap(settings, system, sample.gap)


def as_reported(first: System, box: atoms.Box, report: Report) -> System:
    """A script may change its atoms and masses between runs, and with `clear` its units too."""
    count = report.values.get("atoms", first.atoms)
    system = dataclasses.replace(first, **box.as_of_system(), atoms=count, history=report.history)
    if (kinds := report.kinds) is None:
        return system
    masses = kinds.masses + first.masses[len(kinds.masses) :]
    return dataclasses.replace(system, masses=masses, units=kinds.units)


def declare(
    step: lockstep.AnalysisStep,
    solo: Solo,
    analyses: Analyses,
    replicas: list[Replica],
    number: int,
) -> None:
    report: Report = step.snapshot("report").value
    files, follows_atoms = solo.snapshot("outputs"), replicas[number].follows_atoms
    if failures.FAILED in report.values:  # Its atoms are of an earlier timestep.
        report, files = report.idle(), failures.mark(files)
    try:
        analysis = analyses.of(report.sample)
    except ProgramError as error:  # Its settings suit only an earlier system.
        values = report.values | {"not_analysed": str(error)}
        analysis, report = analyses.first, msgspec.structs.replace(report, box=None, values=values)
    failure = failure_of(replicas, number, report)
    is_last = step.number == replicas[number].steps - 1
    solo.outlook = not (is_last or (IS_IDLE in step.names and step.snapshot(IS_IDLE).value)), []
    if failure:
        solo.outlook = failures.outlook(solo.snapshot("backlog"), failure)
    alone = cast(lockstep.AnalysisStep, solo)
    gang.undo_following(step, solo, (ORIGINS, CHANGES, *reference.CARRIED))
    if STARTS in step.names and step.snapshot(STARTS).value is None:
        solo.hide(STARTS)
    elif STARTS in step.names:  # The first run has not begun before this step.
        for name, block in {ORIGINS: None, CHANGES: None, **reference.RENEWED}.items():
            solo.replace_carried(name, block)
    if WAS_SKIPPED in step.names:
        solo.replace_carried(ORIGINS, _unless_empty(carried_origins(alone)))
        solo.replace_carried(CHANGES, None)
    solo.original_names = report.original_names
    solo.publish_all(({} if report.time is None else {"time": report.time}) | report.values)
    for name, follow in (("renumbered", renumbering.renumber), ("jumps", jumps.move_origins)):
        if follows_atoms and name in step.names and step.snapshot(name).value is not None:
            changes = solo.broadcast(step.snapshot(name))
            solo.replace_carried(ORIGINS, follow(carried_origins(alone), changes))
            solo.replace_carried(CHANGES, None)
            if name == "renumbered" and analysis.has_reference:
                ids = renumbering.present_ids(solo.carried(reference.PRESENT_IDS), changes)
                solo.replace_carried(reference.PRESENT_IDS, ids)
    if box := report.box:
        system = as_reported(analysis.system, box, report)
        if "per_atom" in step.names:
            found, ids = solo.snapshot("per_atom"), solo.snapshot("ids")
            names = per_atom.among(analysis.needs)
            if any(map(math.isnan, system.masses)):
                names += (per_atom.MASSES,)  # Steering may ask for them.
            solo.add_to_snapshot({name: per_atom.pick(found, name, ids) for name in names})
        measure = analysis.declare_in
        if solo.partitions > 1:
            grid = lockstep.Grid(step.snapshot(GRID).value)
            measure, system = analysis.declare_anywhere, dataclasses.replace(system, grid=grid)
        measure(alone, system, report.timestep, report.time)
    else:
        step.carry(ORIGINS, carried_origins(alone))
        if analysis.has_reference:
            reference.keep(alone)
    solo.publish_all(files)
    solo.finish()


@lockstep.task
def _unless_empty(origins: Any) -> Any:
    """Without any, `msd` is NaN. With an empty list it would count from this step."""
    return origins if origins is not None and len(origins) else None
