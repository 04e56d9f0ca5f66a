"""md's half of the check of a translation. It must give all that LAMMPS gave in the trial."""

import re
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

import lockstep
from lockstep.apps.lammps.spread import formulas, potential, program
from lockstep.apps.lammps.spread.checks import Shot
from lockstep.apps.lammps.spread.plan import (
    Formula,
    Frame,
    Job,
    Obstacle,
    Periodic,
    Plan,
    PlannedRun,
    Text,
)
from lockstep.apps.lammps.spread.reports import Marks
from lockstep.apps.lammps.spread.trial import Expected, Outcome, Trial

_RELATIVE, _NOISE, _SPEED_NOISE = 1e-8, 1e-7, 1e-10
"""Rounding is all that there is of the stresses and speeds in a crystal at rest."""
_STRESS_NOISE = 1e-2  # A rounding of 1e-8 eV, in bar times cubic angstroms.


def compare(job: Job, plan: Plan, tried: Trial, sample: Path) -> None:
    made = program.assemble(job, plan, None)  # It may refuse the analysis's distances.
    if "pair_style" in plan.potential and " vectorised)" not in made.description:
        raise Obstacle(potential.NO_KERNEL)  # Its files ask for what the kernel lacks.
    marks = Marks(plan.marks)
    runs = [_writing_all(each, marks) for each in tried.outcomes]
    short = msgspec.structs.replace(plan, start=tried.start, runs=runs, marks=[*marks])
    results = lockstep.run_inline(program.for_trial(job, short, sample))
    for outcome, result in zip(tried.outcomes, results, strict=True):
        if difference := _in_atoms(outcome, result, plan.boundary):
            raise Obstacle.at(outcome.run.line, f"md's first timesteps differ: {difference}")
        for number, expected in enumerate(outcome.expected):
            if difference := _in_text(expected, result[f"{number}.txt"]):
                what = f"md's first timesteps differ: {difference}"
                raise Obstacle.at(expected.source.line, what)


def _writing_all(outcome: Outcome, marks: Marks) -> PlannedRun:
    """Each formula comes with its magnitude."""
    run = outcome.run
    noises, terms = {}, {"sum": len(outcome.positions) / 10}
    for at, each in enumerate(run.reductions):
        noises[f"reduced.{at}"] = _noise_of(each.formula) * terms.get(each.combine, 1)

    def floor(name: str) -> float:
        noise = noises.get(name, _NOISE)
        return (max(noises.values(), default=noise) if "averaged" in name else noise) / _RELATIVE

    for number, (source, _, is_periodic) in enumerate(outcome.expected):
        output: Frame | Text
        if isinstance(source, Shot):
            output = msgspec.structs.replace(source.frame, file=f"{number}.txt")
        else:
            wanted = [*source.formulas.values()]
            wanted += [formulas.magnitude(each, floor) for each in wanted]
            text = "".join(f"{marks.add(each, '%.17g')} " for each in wanted)
            output = Text(f"{number}.txt", f"{text} ".encode())
        if is_periodic:
            run.periodic.append(Periodic(1, True, output))
        else:
            run.after.append(output)
    return run


def _noise_of(formula: Formula) -> float:
    return _STRESS_NOISE if re.search(r"atom\.(stress|virial)", str(formula)) else _NOISE


def _in_text(expected: Expected, text: bytes) -> str | None:
    source, theirs = expected.source, expected.rows
    if isinstance(source, Shot):
        names, ours = source.frame.headings, np.array(text.split(b"\n", 9)[9].split(), float)
        if ours.size != theirs.size:
            return f"it has {ours.size // len(names)} atoms, and {len(theirs)} in LAMMPS"
        ours = ours.reshape(theirs.shape)
        noise = [*map(_noise_of, source.frame.columns)]
        allowed = _RELATIVE * np.abs(theirs).max(axis=0, initial=0) + noise
    else:
        names = [*source.formulas]
        ours, scales = np.hsplit(np.array(text.split(), float).reshape(len(theirs), -1), 2)
        allowed = _RELATIVE * scales
    for row, column in np.argwhere(~(np.abs(ours - theirs) <= allowed))[:1]:
        return f"{names[column]} is {ours[row, column]}, and {theirs[row, column]} in LAMMPS"
    return None


def _in_atoms(expected: Outcome, result: dict[str, Any], boundary: str) -> str | None:
    table = np.frombuffer(result[program.ATOMS]).reshape(-1, 6)
    gaps, lengths = table[:, :3] - expected.positions, np.array(result[program.LENGTHS])
    gaps -= np.rint(gaps / lengths) * lengths * [face == "p" for face in boundary]
    if not (gap := np.abs(gaps).max()) <= _RELATIVE:
        return f"an atom is {gap:.2g} from where LAMMPS has it"
    gap, speed = (np.abs(v).max() for v in (table[:, 3:] - expected.velocities, table[:, 3:]))
    if not gap <= _RELATIVE * speed + _SPEED_NOISE:
        return f"a velocity is {gap:.2g} from LAMMPS's"
    return None
