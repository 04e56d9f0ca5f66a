"""Translates a script where its run is submitted, once. Nodes and resumes get the plan."""

import dataclasses
import hashlib
import json
from collections.abc import Mapping
from pathlib import Path, PurePath
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps.driver import columns
from lockstep.apps.lammps.spread import program
from lockstep.apps.lammps.spread.plan import FORMAT, Job, Obstacle, Plan
from lockstep.apps.lammps.spread.translation import make_plan
from lockstep.apps.md import remedies

_MARK = "spread format"
_STEPS_ASKED = "steps asked for"
"""More than the script has. The runtime then goes on after a result has ended the run."""
_OWN_THERMOSTAT = (
    "This run goes on with md's random thermostat, as it began. Its friction differs from LAMMPS's "
    "by about the timestep over the damping time. A new run uses LAMMPS's own"
)
_OUTDATED = (
    "This run goes on as release 0.3.0 translated it, which for some scripts differs from LAMMPS. "
    "The changelog of 0.4.0 lists them. A new run may stay on one node, and then names the line"
)


def is_spread(identity: Mapping[str, str]) -> bool:
    return _MARK in identity


def build(job: Job) -> lockstep.Program:
    """Raises `Obstacle` if the script is left to LAMMPS itself."""

    def prepare(source: Path, target: Path, **_: Any) -> Any:
        return {"plan": make_plan(job, target), "digest": _digest(source)}

    try:
        summary, file = lockstep.prepared_input(job.script, prepare, variables=job.variables)
    except ProgramError as error:  # As for a program that is not made from a file.
        raise Obstacle(str(error)) from None
    if (found := summary["plan"]["format"]) > FORMAT:
        raise ProgramError(f"the script's translation has format {found}: upgrade Lockstep")
    plan = msgspec.json.decode(msgspec.json.encode(summary["plan"]), type=Plan)
    made, folder = program.assemble(job, plan, file), PurePath(job.script).parent
    travelling = {*plan.potential_files.values(), *(str(folder / name) for name in job.files)}
    digests = {
        # The set-up is done, so its files need not travel. A resume still notices a change.
        f"file {name}": _digest(lockstep.input_file(name))
        if name in travelling
        else lockstep.prepared_input(name, lambda source, _: _digest(source)).summary
        for name in plan.files
    }
    identity = {**made.identity, **digests, "input": summary["digest"], _MARK: str(found)}
    identity["variables"] = json.dumps(job.variables, sort_keys=True)
    if job.steps and job.steps > made.steps:
        identity[_STEPS_ASKED] = str(job.steps)
    opening = f"{job.script} runs across nodes. LAMMPS has set it up, and md does its timesteps"
    opening += ". So it cannot be edited or extended later: for that, set `ranks` in a run file"
    notes = plan.notes + [_OUTDATED] * (found == 1)
    notes += [_OWN_THERMOSTAT] * any(each.random for each in plan.runs)
    return dataclasses.replace(
        made,
        identity=identity,
        description="\n".join([opening, made.description, *notes]),
        remedies=remedies.FOR_ANY_RUN_FILE,
        readout=columns.readout(plan.start.summary["units"]),
    )


def _digest(path: Path) -> str:
    with path.open("rb") as stream:
        return "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
