"""Makes a program of a run file. Its script is `spread` by md, or runs as a `gang`."""

import hashlib
import json
import os
from collections.abc import Mapping
from pathlib import Path, PurePath
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import AnalysisSettings
from lockstep.apps.kernels import compiling
from lockstep.apps.lammps import analysing, image, spread
from lockstep.apps.lammps.driver import columns, edits, failures, stepping
from lockstep.apps.lammps.driver.replica import Replica
from lockstep.apps.lammps.gang import program as gang
from lockstep.apps.lammps.run_file import Settings, variables_of_replicas
from lockstep.apps.lammps.single_partition import Solo
from lockstep.apps.lammps.start import inputs, miniature
from lockstep.apps.lammps.start.rehearsal import Request, survey_all
from lockstep.apps.lammps.start.survey import ScriptSurvey
from lockstep.apps.lammps.system import newcomers, per_atom
from lockstep.apps.lammps.text.script import read_lines
from lockstep.apps.lammps.vectorised.bindings import LEARNED
from lockstep.apps.md import remedies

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


def build(table: Mapping[str, Any]) -> lockstep.Program:
    settings = lockstep.read_settings(table, Settings)
    variables, earlier = variables_of_replicas(settings), lockstep.earlier_identity()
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
        notes = kernels.notes(any("compute stress/atom" in each.features for each in surveys))
        description = "\n".join(filter(None, [description, *notes]))
    of_systems = [analysing.Analyses(survey, settings) for survey in surveys]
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
        analysing.declare(step, solo, of_systems[replica], replicas, replica)

    return lockstep.Program(
        simulate=gang.simulation(replicas, ranks, settings.timesteps_per_step),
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
