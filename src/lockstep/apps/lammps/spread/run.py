"""Translates a script where its run is submitted, once. Nodes and resumes get the plan."""

import dataclasses
import hashlib
import json
import tempfile
from collections.abc import Mapping
from pathlib import Path, PurePath
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps.driver import columns
from lockstep.apps.lammps.spread import extending, program
from lockstep.apps.lammps.spread.plan import FORMAT, Job, Obstacle, Plan
from lockstep.apps.lammps.spread.translation import make_plan
from lockstep.apps.lammps.spread.writing import Writer
from lockstep.apps.lammps.text.script import read_lines
from lockstep.apps.md import remedies

_MARK = "spread format"
_STEPS_ASKED = "steps asked for"
"""More than the script has. The runtime then goes on after a result has ended the run."""
_EDITIONS = f"editions from step {2**40}"  # An entry of that form may change.
_GROUPS = "groups of the set-up"
_KEEPS_RESULTS = "keeps stored results"  # Up to 0.10.0, a run kept only those that it used.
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

    earlier = lockstep.earlier_identity()

    def prepare(source: Path, target: Path, **_: Any) -> Any:
        return _translated(job, source, target, earlier)

    try:
        summary, file = lockstep.prepared_input(
            job.script, prepare, may_change=True, variables=job.variables
        )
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
    identity |= summary.get("identity", {})
    if job.steps and job.steps > made.steps:
        identity[_STEPS_ASKED] = str(job.steps)
    opening = f"{job.script} runs across nodes. LAMMPS has set it up, and md does its timesteps"
    notes = plan.notes + [_OUTDATED] * (found == 1)
    notes += [_OWN_THERMOSTAT] * any(each.random for each in plan.runs)
    return dataclasses.replace(
        made,
        identity=identity,
        description="\n".join([opening, made.description, *notes]),
        remedies=remedies.FOR_ANY_RUN_FILE,
        readout=columns.readout(plan.start.summary["units"]),
    )


def _translated(job: Job, source: Path, target: Path, earlier: Mapping[str, str]) -> Any:
    """A script that has only been extended keeps the digest of its first edition."""
    lines, digest = read_lines(source, source.name), _digest(source)
    editions, before = extending.first_of(lines), None
    if _EDITIONS in earlier:
        before = msgspec.json.decode(earlier[_EDITIONS], type=extending.Editions)
        if later := extending.extended(before, lines):
            editions, digest = later, earlier["input"]
    plan = make_plan(job, target, editions)
    groups = hashlib.sha256(repr(plan.start.groups).encode()).hexdigest()[:12]
    if editions.parts[1:] and groups != earlier.get(_GROUPS):
        raise Obstacle("the added lines use a group of the set-up that md has not kept")
    identity = {_EDITIONS: msgspec.json.encode(editions).decode(), _GROUPS: groups}
    if (writer := Writer(plan, job.timesteps_per_step, list)).late:  # No run can follow those.
        del identity[_EDITIONS]
    if not earlier or _KEEPS_RESULTS in earlier:
        identity[_KEEPS_RESULTS] = "yes"
    elif before and editions.parts[len(before.parts) :] and writer.used_ends:
        _require_kept(job, before, writer.used_ends)
    is_new = not earlier or _GROUPS in earlier
    return {"plan": plan, "digest": digest, "identity": identity if is_new else {}}


def _require_kept(job: Job, before: extending.Editions, used_ends: set[int]) -> None:
    with tempfile.NamedTemporaryFile() as file:
        plan = make_plan(job, Path(file.name), before)
    kept = Writer(plan, job.timesteps_per_step, list).used_ends
    if any(at < len(plan.runs) for at in used_ends - kept):
        raise Obstacle("the added lines use a result that this run has not kept. Give its value")


def _digest(path: Path) -> str:
    with path.open("rb") as stream:
        return "sha256:" + hashlib.file_digest(stream, "sha256").hexdigest()
