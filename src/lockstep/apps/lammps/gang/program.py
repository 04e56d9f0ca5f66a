"""The two halves of the program of a script's replicas, whose partitions are ranks."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import lockstep
from lockstep.apps.lammps.driver import failures, outputs
from lockstep.apps.lammps.driver.replica import Replica
from lockstep.apps.lammps.driver.stepping import PIECES
from lockstep.apps.lammps.gang import rank, teams
from lockstep.apps.lammps.gang.pieces import GOES_BACK
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.single_partition import Solo
from lockstep.apps.lammps.start import miniature
from lockstep.apps.md.forces.pair_style import styles

RANKS = "ranks of a replica"
"""In the identity, if it has several."""

_VOID, _FOLLOWED = "pieces of the failed step", "carried before the failed step"

_PAIRS, _EXCHANGES = 40, 4  # Usual ones: of an atom, and one after the other in a timestep.
_KERNELS_GAIN = 6  # Under EAM, which gains least.
_COSTLY_S = 2e-4  # For an atom under any style that is not known to be cheap.

Analyse = Callable[[lockstep.AnalysisStep, Solo, int], None]
"""Declares the analysis of the replica with that number."""


def simulation(replicas: Sequence[Replica], each: int, timesteps: int) -> lockstep.Gang:
    """`each` replica has so many ranks, and a step so many `timesteps`."""
    return lockstep.Gang(
        functools.partial(rank.main, replicas=replicas),
        mpi=each > 1,
        independent=each == 1,
        keeps_files=False,
        step_core_s=timesteps * sum(map(_timestep_s, replicas)),
        exchanges=timesteps * _EXCHANGES,
    )


def _timestep_s(replica: Replica) -> float:
    """In core-seconds, by its pair styles alone."""
    survey, gain = replica.survey, _KERNELS_GAIN if replica.kernels else 1
    used = [name for name in survey.features if name.startswith("pair_style ")]
    cheap_s = float(styles.cost((name.split()[1] for name in used), ()).of(1, _PAIRS)) / gain
    return max(survey.atoms, 1) * (cheap_s if all(map(miniature.CHEAP.match, used)) else _COSTLY_S)


def analysis(
    replicas: Sequence[Replica], each: int, analyse_replica: Analyse
) -> Callable[[lockstep.AnalysisStep], None]:
    @lockstep.task
    def publish_files(replica: int, stored: list[list[Piece]], reserved: list[str]) -> Any:
        return outputs.values_of(outputs.of_ranks(stored), replicas[replica].survey.paths, reserved)

    def analyse(step: lockstep.AnalysisStep) -> None:
        members = rank.members_of(step.partition, step.partitions, len(replicas))
        team, number = teams.team_of(step, members), step.partition // each
        if PIECES in step.names:  # Before 0.8.0, a snapshot had its `outputs` and `backlog`.
            earlier = None if team.partition else _earlier_pieces(step)
            stored = team.gather(outputs.declare_stored(step, earlier, step.snapshot(PIECES)))
            values: Any = {}
            if not team.partition:
                _follow_failure(step, earlier, stored)
                reserved = outputs.names_of_views(replicas[number].views, step.steering)
                values = publish_files(number, stored, reserved)
            team.add_to_snapshot({"outputs": values, "backlog": None})
        analyse_replica(step, team, number)

    return analyse


def _earlier_pieces(step: lockstep.AnalysisStep) -> Any:
    """If a corrected script goes on, it takes back what the failed step wrote.

    Releases before 0.10.0 carried a backlog of what had not fitted into their results.
    """
    backlog = step.carried("backlog")
    step.carry("backlog", None)
    return _together(backlog, step.carried(_VOID)) if GOES_BACK in step.names else backlog


def _follow_failure(step: lockstep.AnalysisStep, earlier: Any, stored: Any) -> None:
    if step.snapshot("report").value.values.keys() & failures.ANY:
        before = None if GOES_BACK in step.names else step.carried(_VOID)
        step.carry(_VOID, _taking_back(before, step.snapshot(PIECES), stored, earlier))


def undo_following(step: lockstep.AnalysisStep, solo: Solo, names: Sequence[str]) -> None:
    """A corrected script goes on with those blocks as they were carried before its failed step.

    That step may have renumbered its atoms before it quit, and the analysis has followed them.
    """
    if goes_back := GOES_BACK in step.names:
        before = _earliest(step.carried(_FOLLOWED), [*map(step.carried, names)])
        for at, name in enumerate(names):
            solo.replace_carried(name, _item(before, at))
    if step.snapshot("report").value.values.keys() & failures.ANY:
        kept = None if goes_back else step.carried(_FOLLOWED)
        step.carry(_FOLLOWED, _earliest(kept, [*map(solo.carried, names)]))


@lockstep.task
def _earliest(before: list[Any] | None, now: list[Any]) -> list[Any]:
    return now if before is None else before


@lockstep.task
def _item(blocks: list[Any], at: int) -> Any:
    return blocks[at] if at < len(blocks) else None  # An earlier release carried fewer.


@lockstep.task
def _taking_back(
    before: list[Piece] | None, own: list[Piece], stored: list[list[Piece]], earlier: Any
) -> list[Piece]:
    """What the first rank has stored includes the `earlier` pieces, unlike its `own`."""
    failed = outputs.of_ranks([own, *stored[1:]])
    return [*(before or ()), *outputs.taking_back(failed, earlier or [])]


@lockstep.task
def _together(first: list[Piece] | None, second: list[Piece] | None) -> list[Piece]:
    return [*(first or ()), *(second or ())]
