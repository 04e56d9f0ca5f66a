"""Makes the plan of a script, and accepts it only if `md` then does what LAMMPS does."""

import os
import re
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path, PurePath
from typing import Any, TypeVar

from lockstep import LockstepError
from lockstep.apps.lammps import children, image
from lockstep.apps.lammps.driver import interpreter, outputs
from lockstep.apps.lammps.spread import comparison, extending, fixes, formulas, start, trial
from lockstep.apps.lammps.spread.plan import Frame, Handover, Job, Obstacle, Plan
from lockstep.apps.lammps.spread.translator import Translator
from lockstep.apps.lammps.spread.trial import Trial
from lockstep.apps.lammps.spread.vocabulary import EVERY_ATOM
from lockstep.apps.lammps.start.inputs import Inputs, in_lab

T = TypeVar("T")
_BUILDS = "builds the system"


def make_plan(job: Job, target: Path, editions: extending.Editions | None = None) -> Plan:
    """Writes the prepared file to `target`. Its costly set-up waits until all lines are known."""
    image.prepare()
    with tempfile.NamedTemporaryFile(prefix="lockstep-trial-") as file:
        sample = Path(file.name)
        if isinstance(made := _in_child(_translate, job, target, sample, True, editions), str):
            print(
                f"{job.script}: LAMMPS {made}, before the run begins", file=sys.stderr, flush=True
            )
            made = _in_child(_translate, job, target, sample, False, editions)
        assert not isinstance(made, str)
        _in_child(comparison.compare, job, *made, sample)
    return made[0]


def _in_child(function: Callable[..., T], *arguments: Any) -> T:
    with children.child() as pool:
        try:
            return pool.submit(function, *arguments).result()
        except BrokenProcessPool:
            raise Obstacle("LAMMPS crashed while the script was being translated") from None
        except LockstepError as error:
            raise Obstacle(str(error)) from None
        except Obstacle:
            raise
        except Exception as error:  # LAMMPS can still run the script.
            raise Obstacle(f"its translation failed with {error!r}") from error


def _translate(
    job: Job, target: Path, sample: Path, scouts: bool, editions: extending.Editions | None
) -> tuple[Plan, Trial] | str:
    """If it `scouts` and has left out some of the set-up, it only says what."""
    inputs = Inputs(job.script, job.variables, job.files)
    _check_paths(inputs)
    with image.session(inputs) as instance:
        interpreter.start(instance, job.variables, has_omp=False)
        translator = Translator(instance, scouts)
        try:
            translator.translate(PurePath(job.script).name, editions)
        except Exception as error:
            if not translator.may_be_for_want_of_atoms(error):
                raise
            return _BUILDS
        inputs.refuse_large(instance.files.continued)
        inputs.refuse_aliases(instance.files.wanted)
        if scouts and (translator.has_minimised or translator.is_thinned):
            return "minimises" if translator.has_minimised else _BUILDS
        groups, lammps, potential = (
            _groups(translator),
            instance.lammps,
            translator.defined.potential,
        )
        members, pieces = (
            start.members_of(lammps, groups, translator.defined.groups),
            translator.pieces,
        )
        is_triclinic = bool(lammps.extract_setting("triclinic"))
        begun = start.write(lammps, translator.defined.boundary, groups, members, pieces, target)
        with interpreter.blamed_on(translator.first_line, "in a trial of the first timesteps: "):
            tried = trial.perform(translator, groups, members, sample)
        assert potential is not None
        named = {
            word: inputs.given[name]
            for word in potential.files(instance.files.find)
            for name in (in_lab(word), image.plain_name(word))
            if name in inputs.given
        }
        plan = Plan(
            start=begun,
            boundary=translator.defined.boundary,
            is_triclinic=is_triclinic,
            clearance=tried.clearance,
            potential=potential.keys(instance.lammps, named),
            runs=translator.runs,
            marks=[*translator.defined.marks],
            files=sorted(_read(inputs) - {job.script}),
            potential_files=named,
            written_bytes=sum(len(each.data) for each in pieces),
            paths=outputs.paths_in(inputs.names),
        )
        if any(word.startswith("eam") for word in potential.style):
            trial.warn_of_densities(instance, plan.runs)
    return plan, tried


def _read(inputs: Inputs) -> set[str]:
    return {given for name, given in inputs.given.items() if name not in inputs.appended}


def _check_paths(inputs: Inputs) -> None:
    """Only a LAMMPS's own files get another place where two would have the same."""
    paths: dict[str, str] = {}
    for path in map(os.path.normpath, inputs.names.written().examples()):
        if (other := paths.setdefault(image.local_name(path), path)) != path:
            raise Obstacle(f"md would take {path} and {other} for one file")


def _groups(translator: Translator) -> list[str]:
    """Those that LAMMPS has filled and that the runs need. A bit of `all` is of no use to md."""
    wanted = [*(formula for formula, _ in translator.defined.marks), *translator.results]
    names: list[str] = []
    for run in translator.runs:
        wanted += run.formulas()
        names += [each.group for each in run.outputs if isinstance(each, Frame)]
        names += [*(each.group for each in run.reductions), *fixes.groups_named(run.stage)]
        names += [g for each in run.outputs if isinstance(each, Handover) for g in each.groups]
        names += translator.defined.vocabulary.late if run.opening else ()
    found = (re.match(r"(?:groups|atom\.in)\.([^.]+)", each) for each in formulas.names_in(*wanted))
    names += [each[1] for each in found if each]
    if unknown := {*names} - {*translator.lammps.available_ids("group"), EVERY_ATOM}:
        raise Obstacle(f"there is no group {min(unknown)}")
    of_stages = {name for run in translator.runs for name in run.stage.get("groups", ())}
    return sorted({*names} - of_stages - {"all"})
