"""Makes the plan of a script, and accepts it only if `md` then does what LAMMPS does.

Each half has a child process, because workers fork from this one, and MPI must not have started.
"""

import multiprocessing
import sys
import tempfile
import zlib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path, PurePath
from typing import Any, TypeVar

from lockstep import LockstepError
from lockstep.apps.lammps import image, interpreter
from lockstep.apps.lammps.inputs import Inputs
from lockstep.apps.lammps.spread import comparison, fixes, formulas, start, trial
from lockstep.apps.lammps.spread.plan import Frame, Job, Obstacle, Plan
from lockstep.apps.lammps.spread.translator import Translator
from lockstep.apps.lammps.spread.trial import Trial
from lockstep.apps.lammps.spread.vocabulary import EVERY_ATOM

T = TypeVar("T")


def make_plan(job: Job, target: Path) -> Plan:
    """Writes the prepared file to `target`. It minimises only once all else has passed."""
    image.prepare()
    for minimises in (False, True):
        with tempfile.NamedTemporaryFile(prefix="lockstep-trial-") as file:
            sample = Path(file.name)
            plan, tried, has_minimised = _in_child(_translate, job, target, sample, minimises)
            _in_child(comparison.compare, job, plan, tried, sample)
        if minimises or not has_minimised:
            break
        print(f"{job.script}: LAMMPS minimises, before the run begins", file=sys.stderr, flush=True)
    return plan


def _in_child(function: Callable[..., T], *arguments: Any) -> T:
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as pool:
        try:
            return pool.submit(function, *arguments).result()
        except BrokenProcessPool:
            raise Obstacle("LAMMPS crashed while the script was being translated") from None
        except LockstepError as error:
            raise Obstacle(str(error)) from None
        except Obstacle:
            raise
        except Exception as error:  # One node can still run the script.
            raise Obstacle(f"its translation failed with {error!r}") from error


def _translate(job: Job, target: Path, sample: Path, minimises: bool) -> tuple[Plan, Trial, bool]:
    inputs = Inputs(job.script, job.variables, job.files)
    with image.session(inputs, cores=1) as instance:
        interpreter.start(instance, job.variables, 1, has_omp=False)
        translator = Translator(instance, minimises)
        translator.translate(PurePath(job.script).name)
        groups, lammps, potential = _groups(translator), instance.lammps, translator.potential
        members, pieces = start.members_of(lammps, groups), translator.pieces
        begun = start.write(lammps, translator.boundary, groups, members, pieces, target)
        with interpreter.blamed_on(translator.first_line, "in a trial of the first timesteps: "):
            tried = trial.perform(translator, groups, members, sample)
        assert potential is not None
        named = {word: inputs.given[word] for word in potential.words() if word in inputs.given}
        plan = Plan(
            start=begun,
            boundary=translator.boundary,
            clearance=tried.clearance,
            potential=potential.keys(instance.lammps, named),
            seed=zlib.crc32(" ".join(translator.seeds).encode()),
            runs=translator.runs,
            marks=[*translator.marks],
            files=sorted({*inputs.given.values()} - {job.script}),
            potential_files=[*named.values()],
            written_bytes=sum(len(each.data) for each in pieces),
            notes=[*translator.notes],
        )
    return plan, tried, translator.has_minimised


def _groups(translator: Translator) -> list[str]:
    """Those that LAMMPS has filled and that the runs need. A bit of `all` is of no use to md."""
    wanted = [formula for formula, _ in translator.marks]
    wanted += translator.results
    names: list[str] = []
    for run in translator.runs:
        wanted += run.columns.values()
        outputs = [*run.after, *(each.output for each in run.periodic)]
        names += [each.group for each in outputs if isinstance(each, Frame)]
        names += fixes.groups_named(run.stage)
    values = (part for each in wanted for part in formulas.parts(each) if isinstance(part, str))
    names += [each.split(".")[1] for each in values if each.startswith("groups.")]
    if unknown := {*names} - {*translator.lammps.available_ids("group"), EVERY_ATOM}:
        raise Obstacle(f"there is no group {min(unknown)}")
    return sorted({*names} - translator.late - {"all"})
