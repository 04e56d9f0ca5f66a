"""The two halves of the program of a script's replicas, whose partitions are ranks."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import lockstep
from lockstep.apps.lammps.driver import failures, stepping
from lockstep.apps.lammps.driver.outputs import names_of_views, of_ranks, taking_back
from lockstep.apps.lammps.driver.stepping import PIECES, Replica
from lockstep.apps.lammps.gang import rank, teams
from lockstep.apps.lammps.gang.pieces import GOES_BACK
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.single_partition import Solo

RANKS = "ranks of a replica"
"""In the identity, if it has several."""

_VOID, _FOLLOWED = "pieces of the failed step", "carried before the failed step"

Analyse = Callable[[lockstep.AnalysisStep, Solo, int], None]
"""Declares the analysis of the replica with that number."""


def simulation(replicas: Sequence[Replica], each: int) -> lockstep.Gang:
    """`each` replica has so many ranks."""
    main = functools.partial(rank.main, replicas=replicas)
    return lockstep.Gang(main, mpi=each > 1, independent=each == 1)


def analysis(
    replicas: Sequence[Replica], each: int, analyse_replica: Analyse
) -> Callable[[lockstep.AnalysisStep], None]:
    # A replay writes other timings, so what is left to publish cannot be the ranks' own state.
    @lockstep.task(outputs=2)
    def publish_files(
        replica: int, step: int, backlog: Any, new: list[list[Piece]], reserved: list[str]
    ) -> list[Any]:
        pieces = [*(backlog or ()), *of_ranks(new)]
        return stepping.publish(replicas[replica], step, pieces, reserved)

    def analyse(step: lockstep.AnalysisStep) -> None:
        members = rank.members_of(step.partition, step.partitions, len(replicas))
        team, number = teams.team_of(step, members), step.partition // each
        if PIECES in step.names:  # Before 0.8.0, a snapshot had its `outputs` and `backlog`.
            files = team.gather(step.snapshot(PIECES))
            outputs: Any = {}
            backlog: Any = step.carried("backlog")
            if not team.partition:
                backlog = _follow_failures(step, backlog, files)
                reserved = names_of_views(replicas[number].views, step.steering)
                backlog, outputs = publish_files(number, step.number, backlog, files, reserved)
            step.carry("backlog", backlog)
            team.add_to_snapshot({"outputs": outputs, "backlog": backlog})
        analyse_replica(step, team, number)

    return analyse


def _follow_failures(step: lockstep.AnalysisStep, backlog: Any, files: Any) -> Any:
    """The backlog. If a corrected script goes on, it takes back what the failed step wrote."""
    goes_back = GOES_BACK in step.names
    backlog = _together(backlog, step.carried(_VOID)) if goes_back else backlog
    if step.snapshot("report").value.values.keys() & failures.ANY:
        step.carry(_VOID, _taking_back(None if goes_back else step.carried(_VOID), files, backlog))
    return backlog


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
def _taking_back(before: list[Piece] | None, new: list[list[Piece]], backlog: Any) -> list[Piece]:
    return [*(before or ()), *taking_back(of_ranks(new), backlog or [])]


@lockstep.task
def _together(first: list[Piece] | None, second: list[Piece] | None) -> list[Piece]:
    return [*(first or ()), *(second or ())]
