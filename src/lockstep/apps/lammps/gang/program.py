"""Turns the program of a script's replicas into that of a gang, whose partitions are ranks."""

import dataclasses
import functools
import itertools
from collections.abc import Callable, Sequence
from typing import Any

import lockstep
from lockstep.apps.lammps import stepping, whole_state
from lockstep.apps.lammps.gang import pieces, rank
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.single_partition import Solo
from lockstep.apps.lammps.stepping import PIECES, Replica

RANKS = "ranks of a replica"
"""In the identity of a gang's run."""

Analyse = Callable[[lockstep.AnalysisStep, Solo, int], None]
"""Declares the analysis of the replica with that number."""


def as_gang(
    program: lockstep.Program, replicas: Sequence[Replica], each: int, analyse_replica: Analyse
) -> lockstep.Program:
    """`each` replica gets so many ranks."""

    # A replay writes other timings, so what is left to publish cannot be the ranks' own state.
    @lockstep.task(outputs=2)
    def publish_files(replica: int, step: int, backlog: Any, new: list[list[Piece]]) -> list[Any]:
        return stepping.publish(replicas[replica], step, [*(backlog or ()), *_without_echoes(new)])

    def analyse(step: lockstep.AnalysisStep) -> None:
        members = rank.members_of(step.partition, step.partitions, len(replicas))
        names = [name for name in step.names if name not in (PIECES, whole_state.BLOCK)]
        step.send("piece", {name: step.snapshot(name) for name in names}, members[0])
        step.send("files", step.snapshot(PIECES), members[0])
        solo, number = Solo(step), step.partition // each
        if step.partition != members[0]:
            return solo.abstain()
        found, files = ([step.receive(key, m) for m in members] for key in ("piece", "files"))
        backlog, outputs = publish_files(number, step.number, step.carried("backlog"), files)
        step.carry("backlog", backlog)
        solo.add_to_snapshot(
            {name: join(found, name) for name in names} | {"outputs": outputs, "backlog": backlog}
        )
        return analyse_replica(step, solo, number)

    return dataclasses.replace(
        program,
        simulate=lockstep.Gang(functools.partial(rank.main, replicas=replicas)),
        analyse=analyse,
        partitions=each * len(replicas),
        identity={**program.identity, RANKS: str(each)},
    )


@lockstep.task
def join(found: list[dict[str, Any]], name: str) -> Any:
    return pieces.Joined(found)[name]


def _without_echoes(of_ranks: list[list[Piece]]) -> list[Piece]:
    """Some styles open a file on every rank, and write it on one."""
    filled = {each.name for each in itertools.chain(*of_ranks) if each.data}
    return [each for each in itertools.chain(*of_ranks) if each.data or each.name not in filled]
