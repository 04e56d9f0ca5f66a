"""The running sums of a script's `fix ave/time`, which the analysis carries from step to step."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread import formulas
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.plan import Average, Formula, PlannedRun


class Sum(NamedTuple):
    samples: int
    total: list[float]  # Of those samples.
    window: list[list[float]]  # The latest means. A running average has only their sum.
    means: int  # In the window.


Sums = dict[str, Sum]


def begun(sums: Sums, run: PlannedRun) -> Sums:
    fresh = [each for each in run.outputs if isinstance(each, Average) and each.name in run.fresh]
    return sums | {e.name: Sum(0, zeros := [0.0] * len(e.formulas), [zeros], 0) for e in fresh}


def are_current(formula: Formula, run: PlannedRun, timestep: int) -> bool:
    """Whether those that it takes have a result then. LAMMPS has none within their periods."""
    taken = formulas.averages_in(formula)
    return not any(
        isinstance(each.output, Average) and each.output.name in taken and timestep % each.every
        for each in run.periodic
    )


def results(sums: Sums) -> dict[str, dict[str, float]]:
    return {name: {str(at): x for at, x in enumerate(_result(each))} for name, each in sums.items()}


def sample(
    sums: Sums, average: Average, values: Values, ends: Mapping[int, Values]
) -> tuple[Sums, list[Piece]]:
    samples, total, window, means = sums[average.name]
    added = np.add(total, [formulas.evaluate(each, values, ends) for each in average.formulas])
    if samples + 1 < average.repeats:
        return sums | {average.name: Sum(samples + 1, added.tolist(), window, means)}, []
    mean = added / average.repeats
    if average.window:
        window = [*window[:means], mean.tolist()][-average.window :]
    else:
        window = [(window[0] + mean).tolist()]
    done = Sum(0, [0.0] * len(total), window, len(window) if average.window else means + 1)
    line = f"{values['timestep']}{''.join(average.format % x for x in _result(done))}\n".encode()
    return sums | {average.name: done}, [Piece(average.file, line, True)] if average.file else []


def _result(state: Sum) -> list[float]:
    return [sum(column) / max(state.means, 1) for column in zip(*state.window, strict=True)]
