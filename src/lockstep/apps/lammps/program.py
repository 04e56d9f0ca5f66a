"""Makes a program of a run file. Its script is `spread` by md, or runs as a `gang`."""

import dataclasses
import hashlib
import json
import math
import os
from collections.abc import Mapping
from pathlib import Path, PurePath
from typing import Annotated, Any, cast

import msgspec
from msgspec import Meta, Struct, field

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import Analysis, AnalysisSettings
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.materials import reference
from lockstep.apps.analysis.measures.displacement import CHANGES, ORIGINS, carried_origins
from lockstep.apps.analysis.measures.shells import with_gap
from lockstep.apps.atoms.snapshot import ENERGIES, STARTS, VELOCITIES, VIRIALS, System
from lockstep.apps.kernels import compiling
from lockstep.apps.lammps import image, spread
from lockstep.apps.lammps.driver import columns, edits, failures, stepping
from lockstep.apps.lammps.driver.replica import Replica, Report, failure_of
from lockstep.apps.lammps.gang import program as gang
from lockstep.apps.lammps.gang.pieces import GRID, IS_IDLE, WAS_SKIPPED
from lockstep.apps.lammps.single_partition import Solo
from lockstep.apps.lammps.start import inputs, miniature
from lockstep.apps.lammps.start.rehearsal import Request, survey_all
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.apps.lammps.system import atoms, jumps, newcomers, per_atom, renumbering
from lockstep.apps.lammps.system.sample import Counted, Sample
from lockstep.apps.lammps.text.script import read_lines
from lockstep.apps.lammps.vectorised.bindings import LEARNED
from lockstep.apps.md import remedies

Value = str | int | float
_BYTES_PER_ATOM = 80  # The analysis's arrays.
_ATOMS_PER_RANK, _ATOMS_TO_DIVIDE_MIN = 250, 1000
_COSTLY = [f"pair_style {e}" for e in (*LEARNED, "hdnnp", "mliap", "pod", "quip", "reaxff", "snap")]
_COSTLY_WEIGHT = 4
"""Under those, an atom counts as so many."""
_PARTLY_SERIAL = ("fix gcmc", "fix widom", "fix sgcmc", "fix pimd", "fix pimd/nvt")
"""With some of their options, LAMMPS refuses several ranks."""
_OPEN_STEPS = 1_000_000
"""The most steps of a script whose length depends on its results. The run ends when it does."""
_MINIMISED_PER_STEP = 2_000_000
"""Atoms times iterations. Fewer are quick to repeat, and belong to the step of the next run."""
_AT_ONCE = "files at once"
"""In the identity. Earlier runs may have had further steps, which only published their files."""
_WHOLE_MAX = "most atoms rehearsed"
_VECTORISED = "vectorised"
_MORE_RANKS = "start a new run with more `ranks`"
_MORE_REPLICAS = "run more replicas at once, in [variables]"


class Settings(Struct, forbid_unknown_fields=True):
    input: str
    timesteps_per_step: Annotated[int, Meta(ge=1, lt=2**31)] = 100
    steps: Annotated[int, Meta(ge=1)] | None = None
    keep_every: Annotated[int, Meta(ge=0, le=2**40)] = 0
    keep_on_request: Annotated[int, Meta(ge=0, le=1000)] = 0
    threads: Annotated[int, Meta(ge=1, le=1024)] | None = None  # The most ranks.
    ranks: Annotated[int, Meta(ge=1, le=2**16)] | None = None
    variables: dict[str, Value | Annotated[list[Value], Meta(min_length=1, max_length=1024)]] = {}
    files: list[str] = []
    allow: list[str] = []
    replay_may_differ: bool = False
    vectorised: bool = True
    analysis: AnalysisSettings = field(default_factory=AnalysisSettings)


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    variables, earlier = _variables_of_replicas(settings), lockstep.earlier_identity()
    if earlier and not spread.is_spread(earlier):  # A run goes on where it began.
        return _on_lammps(settings, variables, "")
    try:
        return spread.build(_job(settings, variables))
    except spread.Obstacle as obstacle:
        if earlier:
            raise ProgramError(
                f"this run is spread over nodes, and cannot go on: {obstacle}"
            ) from None
        why = str(obstacle)
    return _on_lammps(settings, variables, why)


def _job(settings: Settings, variables: list[dict[str, str]]) -> spread.Job:
    if settings.ranks is not None:
        raise spread.Obstacle("the run file sets `ranks`")
    if len(variables) > 1:
        raise spread.Obstacle("the run file has replicas")
    if settings.threads is not None:
        raise spread.Obstacle("the run file sets `threads`")
    if not settings.vectorised:
        raise spread.Obstacle("the run file sets `vectorised = false`")
    return spread.Job(
        settings.input,
        variables[0],
        settings.files,
        settings.timesteps_per_step,
        settings.steps,
        settings.keep_every,
        settings.analysis,
        settings.keep_on_request,
    )


def _on_lammps(settings: Settings, variables: list[dict[str, str]], why: str) -> lockstep.Program:
    """`why` says for a new run what keeps md from doing its timesteps."""
    lockstep.input_file(settings.input, may_change=True)  # `_replicas` decides that.
    earlier = lockstep.earlier_identity()
    is_open = "open length" in earlier or not earlier  # A run of 0.4.0 keeps its steps.
    replicas = _replicas(settings, variables, is_open)
    surveys = [each.survey for each in replicas]
    ranks = _ranks_of_each(settings, surveys)
    where = f"runs across nodes on {ranks} MPI ranks" if ranks > 1 else "stays on one node"
    who = "Each replica of " * (len(replicas) > 1) + settings.input
    description = why and f"{who} {where}: {why}"
    open_at = next(filter(None, (each.open_at for each in surveys if is_open)), None)
    cut = (e.survey.features.get("minimize") for e in replicas if e.minimised_per_step is not None)
    open_at = open_at or next(cut, None)
    if open_at and description and settings.steps is None:
        description += (
            f"\nIts length may depend on a result, at {open_at}. So the run counts up to "
            f"{replicas[0].steps:,} steps, and is finished when the script ends"
        )
    if obstacle := next(filter(None, (each.obstacle for each in surveys)), None):
        description += f"\n{obstacle}, so they get no frames or measurements"
    if suspicion := next(filter(None, (each.suspicion for each in surveys)), None):
        lacking = " and most atoms" * any(each.is_thinned for each in surveys)
        description += f"\nWithout the dynamics{lacking} this fails, and it may in the run: "
        description += suspicion
    if kernels := replicas[0].kernels:
        description = "\n".join(filter(None, [description, *kernels.notes()]))
    of_systems = [_Analyses(survey, settings) for survey in surveys]
    analyses = [each.first for each in of_systems]
    analyses[0].check_length(replicas[0].steps)
    wanted = per_atom.among(analyses[0].needs)
    follows = settings.analysis.msd or "displacement" in analyses[0].needs
    follows |= settings.analysis.strain
    for each in surveys if follows else ():
        if each.has_all_groups_at and newcomers.may_come(each.features):
            raise ProgramError(f"{each.has_all_groups_at}: {newcomers.NO_ROOM}")
    replicas = [
        msgspec.structs.replace(
            e, per_atom=wanted, remembered=e.survey.remembered(wanted), follows_atoms=follows
        )
        for e in replicas
    ]

    wider = _MORE_REPLICAS if len(replicas) > 1 else _MORE_RANKS

    def analyse(step: lockstep.AnalysisStep, solo: Solo, replica: int) -> None:
        _analyse(step, solo, of_systems[replica], replicas, replica)

    return lockstep.Program(
        simulate=gang.simulation(replicas, ranks),
        analyse=gang.analysis(replicas, ranks, analyse),
        check_steering=None if obstacle else lambda table: [e.steered(table) for e in analyses],
        partitions=ranks * len(replicas),
        steps=replicas[0].steps,
        keep_every=settings.keep_every,
        keep_on_request=settings.keep_on_request,
        keep_last=True,
        description="\n".join(filter(None, [description, *analyses[0].notes()])),
        remedies=remedies.FOR_ANY_RUN_FILE | dict.fromkeys(("tasks", "partitions", "wide"), wider),
        readout={
            "replica0." * (len(replicas) > 1) + name: unit
            for name, unit in columns.readout(analyses[0].system.units).items()
        }
        | ({failures.COUNT: ""} if len(replicas) > 1 else {}),
        warm_up=compiling.for_nodes(analyses[0].warm_up),
        identity={
            "lammps format": "1",  # Of the run. Each snapshot names its own.
            **({"open length": "yes"} if is_open else {}),
            **({_AT_ONCE: "yes"} if _AT_ONCE in earlier or not earlier else {}),
            **({_WHOLE_MAX: str(most)} if (most := _whole_max()) else {}),
            **({_VECTORISED: "yes"} if replicas[0].kernels else {}),
            **({gang.RANKS: str(ranks)} if ranks > 1 else {}),
            "input": replicas[0].script,
            "timesteps_per_step": str(settings.timesteps_per_step),
            "variables": json.dumps(variables, sort_keys=True),
            **inputs.identity_of(given for each in surveys for given in each.files.values()),
            **_identity_of_files(replicas),
        },
        snapshot_bytes=sum(each.memory_bytes + each.atoms * _BYTES_PER_ATOM for each in surveys),
    )


def _analyse(
    step: lockstep.AnalysisStep,
    solo: Solo,
    analyses: "_Analyses",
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
        declare = analysis.declare_in
        if solo.partitions > 1:
            grid = lockstep.Grid(step.snapshot(GRID).value)
            declare, system = analysis.declare_anywhere, dataclasses.replace(system, grid=grid)
        declare(alone, system, report.timestep, report.time)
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


def as_reported(first: System, box: atoms.Box, report: Report) -> System:
    """A script may change its atoms and masses between runs, and with `clear` its units too."""
    count = report.values.get("atoms", first.atoms)
    system = dataclasses.replace(first, **box.as_of_system(), atoms=count, history=report.history)
    if (kinds := report.kinds) is None:
        return system
    masses = kinds.masses + first.masses[len(kinds.masses) :]
    return dataclasses.replace(system, masses=masses, units=kinds.units)


def _replicas(settings: Settings, variables: list[dict[str, str]], is_open: bool) -> list[Replica]:
    request = Request(
        settings.input,
        settings.timesteps_per_step,
        settings.steps,
        settings.allow,
        settings.files,
        _whole_max(),
        is_vectorised := _is_vectorised(settings),
    )
    surveys, kernels = survey_all(request, variables)
    names: dict[str, str] = {}
    for survey in surveys:
        _check(survey, settings)
        names |= survey.files
    earlier = lockstep.earlier_identity()
    editable = set[str]().union(*(edits.editable(each.names, earlier) for each in surveys))
    changing = editable | _only_appended(surveys)
    scripts = {
        name: read_lines(lockstep.input_file(names[name], may_change=True), name)
        for name in sorted(editable & names.keys())
    }
    edit = edits.number_of(scripts, earlier)
    # An edit may name one file in place of another. The identity holds the contents of each.
    if edit and not inputs.has_earlier_inputs():
        changing |= names.keys()
    files = {
        name: lockstep.input_file(given, may_change=name in changing)
        for name, given in sorted(names.items())
    }
    paces = [_iterations_per_step(each, settings) * is_open for each in surveys]
    most = [_most_steps(each, pace, is_open) for each, pace in zip(surveys, paces, strict=True)]
    lengths = [settings.steps or each + 2 * edit for each in most]
    planned = 0 if _AT_ONCE in earlier else lockstep.earlier_steps()
    is_whole = all(each.has_ended for each in surveys)
    return [
        Replica(
            script=PurePath(settings.input).name,
            variables=each,
            files=files,
            allowed=[*settings.allow, *sorted(survey.only_printed)],
            replay_may_differ=settings.replay_may_differ,
            survey=survey,
            timesteps_per_step=settings.timesteps_per_step,
            last_step=length - 1,
            may_stop_early=settings.steps is not None,
            steps=max(*lengths, planned * is_whole),
            minimised_per_step=_MINIMISED_PER_STEP if pace else None,
            views=tuple(settings.analysis.views),
            scripts=scripts,
            edit=edit,
            kernels=kernels if is_vectorised else None,
        )
        for each, survey, length, pace in zip(variables, surveys, lengths, paces, strict=True)
    ]


def _whole_max() -> int | None:
    """A run keeps it, since its analysis's distances may be the rehearsal's. Old runs have none."""
    earlier = lockstep.earlier_identity()
    return (int(earlier.get(_WHOLE_MAX, 0)) or None) if earlier else miniature.WHOLE_MAX


def _is_vectorised(settings: Settings) -> bool:
    """A run that began with LAMMPS's own pair styles keeps them, and so its digits."""
    earlier = lockstep.earlier_identity()
    return settings.vectorised and (_VECTORISED in earlier or not earlier)


def _only_appended(surveys: list[ScriptSurvey]) -> set[str]:
    read = (each.files.keys() - each.appended for each in surveys)
    return set[str]().union(*(each.appended for each in surveys)).difference(*read)


def _iterations_per_step(survey: ScriptSurvey, settings: Settings) -> int:
    """The fewest, or 0 if its minimisations are too short to be cut."""
    most = _MINIMISED_PER_STEP if survey.is_thinned else survey.atoms  # A rough count may be low.
    pace = stepping.iterations_per_step(most, settings.timesteps_per_step, _MINIMISED_PER_STEP)
    may_need_more = survey.iterations > pace or (survey.open_at and "minimize" in survey.features)
    return pace if may_need_more else 0


def _most_steps(survey: ScriptSurvey, iterations_per_step: int, is_open: bool) -> int:
    if is_open and survey.open_at:
        return max(survey.steps, _OPEN_STEPS)
    if iterations_per_step:
        return survey.steps + min(survey.iterations // iterations_per_step + 1, _OPEN_STEPS)
    return max(survey.steps, 1)


def _ranks_of_each(settings: Settings, surveys: list[ScriptSurvey]) -> int:
    if settings.ranks and settings.threads:
        raise ProgramError("each of `ranks` has one thread: remove `threads`")
    if (settings.ranks or 1) > 1 and not image.has_mpi():
        raise ProgramError("this LAMMPS was built without MPI: remove `ranks`")
    if settings.ranks:
        return settings.ranks
    if earlier := lockstep.earlier_identity():
        return int(earlier.get(gang.RANKS, 1))
    features = {name for each in surveys for name in each.features}
    if not (image.has_mpi() and features.isdisjoint(_PARTLY_SERIAL)):
        return 1
    fewest = min(each.atoms for each in surveys)
    fewest *= 1 if features.isdisjoint(_COSTLY) else _COSTLY_WEIGHT
    most = settings.threads or (fewest // _ATOMS_PER_RANK if fewest >= _ATOMS_TO_DIVIDE_MIN else 1)
    return max(1, lockstep.rank_count(most * len(surveys), inline=1) // len(surveys))


def _check(survey: ScriptSurvey, settings: Settings) -> None:
    """Refuses what the run file asks for, if this script cannot have it."""
    asked, usual = map(msgspec.structs.asdict, (settings.analysis, AnalysisSettings()))
    wishes = [key for key, value in asked.items() if value and value != usual[key]]
    if survey.obstacle and wishes:
        raise ProgramError(
            f"{survey.obstacle}, so they cannot be analysed. "
            f"Remove {', '.join(wishes)} from [analysis]"
        )
    if not settings.analysis.has_reference:
        return
    if survey.knows_all_runs and not survey.has_timesteps:
        raise ProgramError(
            f"strain and vacancies count from the first timesteps, and {settings.input} runs none. "
            "Put `run 1` where they should begin"
        )
    is_new = not lockstep.earlier_identity()  # Else it goes on, and its steps say what they lack.
    if is_new and survey.reboxed and (settings.analysis.reference or 0) < survey.reboxed[1]:
        raise ProgramError(
            f"{survey.reboxed[0]}: this changes the periodic box without its atoms, so strain and "
            f"vacancies need a reference after it. Set reference = {survey.reboxed[1]} or later"
        )


def _variables_of_replicas(settings: Settings) -> list[dict[str, str]]:
    lengths = {name: len(each) for name, each in settings.variables.items() if type(each) is list}
    if len(set(lengths.values())) > 1:
        raise ProgramError(f"a list in [variables] has one value per replica, but {lengths} differ")
    return [
        {
            name: str(value[replica] if isinstance(value, list) else value)
            for name, value in settings.variables.items()
        }
        for replica in range(max(lengths.values(), default=1))
    ]


class _Analyses:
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


def _identity_of_files(replicas: list[Replica]) -> dict[str, str]:
    first, set_up = replicas[0], (line for each in replicas for line in each.survey.set_up)
    changing = _only_appended([each.survey for each in replicas]).union(first.scripts)
    paths = {_key_of(name): path for name, path in first.files.items() if name not in changing}
    known = lockstep.earlier_identity() if inputs.has_earlier_inputs() else paths
    fixed = lockstep.computed_once(
        ("digests", [each.survey.files for each in replicas], [*paths]),
        lambda: {key: _digest(path) for key, path in paths.items() if key in known},
        dict[str, str],
    )
    return fixed | edits.identity_of(first.scripts, set_up, first.edit)


def _key_of(name: str) -> str:
    """Of a file in the identity. Release 0.3.0 shortened `a/../b` to `b`."""
    key, short, earlier = (
        f"file {name}",
        f"file {os.path.normpath(name)}",
        lockstep.earlier_identity(),
    )
    return short if short in earlier and key not in earlier else key


def _digest(path: Path) -> str:
    with path.open("rb") as stream:
        return "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
