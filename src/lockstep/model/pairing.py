"""Checks that each block which a partition takes was given to that partition.

A node hands an arriving block to all its partitions that ask for it. So on a cluster, a block that
was given to another partition arrives or not by chance of placement.
"""

from collections.abc import Iterator, Mapping

from lockstep.errors import ProgramError
from lockstep.protocol.graph import Graph


def check_pairing(graphs: Mapping[int, Graph]) -> None:
    """`graphs` are those of one step, by partition."""
    targets = {
        each.address: graph.groups[each.targets]
        for graph in graphs.values()
        for part in _parts(graph)
        for each in part.exports
    }
    for partition, graph in graphs.items():
        for each in (each for part in _parts(graph) for each in part.imports):
            for source in graph.groups[each.sources]:
                if partition not in (given := targets.get(each.address + source, [partition])):
                    raise ProgramError(
                        f"partition {partition} takes {each.label} from partition {source}, "
                        f"which gives it only to {given}"
                    )


def _parts(graph: Graph) -> Iterator[Graph]:
    yield graph
    yield from (loop.body for loop in graph.loops)
