"""Tells the leader which partitions lie close together, in far less room than their graph."""

from lockstep.model.program import Grid, Program
from lockstep.protocol.record import Topology


def topology_of(program: Program) -> Topology:
    if isinstance(program.neighbours, Grid):
        return Topology(grid=tuple(map(int, program.neighbours.shape)))
    return Topology()
