"""Keeps the tasks that feed a long chain from running far ahead of it, and filling the memory.

In `for i in range(n): x = advance(x, noise(i))`, every `noise` is ready at once. A control-only
dependence makes each wait for the `advance` of some rounds before. That cannot close a cycle, as
only tasks are held back whose outputs go nowhere but into a later link of that same chain.
"""

import math

from lockstep.protocol.graph import Graph, Task

_SHARES = 32  # A partition may get so many times its share of the cores, if the others are idle.
_SEVERAL = -1


def rounds_for(cores: int, partitions: int) -> int:
    """Enough to keep every core busy that one partition can get."""
    return 4 + 2 * min(cores, _SHARES * math.ceil(cores / partitions))


def limit(graph: Graph, rounds: int) -> None:
    tasks = graph.tasks
    if all(task.depth <= rounds for task in tasks):
        return
    makers = {task.output + n: at for at, task in enumerate(tasks) for n in range(task.outputs)}
    readers = _only_readers(graph, makers)

    def feeders(at: int) -> set[int]:
        found = {makers[slot] for slot in tasks[at].inputs if slot in makers}
        return {each for each in found if readers[each] == at}

    fed: list[tuple[Task, ...]] = []  # By task: the latest links of its chain that have feeders.
    for at, task in enumerate(tasks):
        before = [makers[slot] for slot in task.inputs if slot in makers]
        link = max(before, key=lambda each: tasks[each].depth, default=None)
        links = () if link is None else fed[link]
        if held := [*feeders(at) - {link}]:
            while held and len(links) == rounds:
                held += feeders(each := held.pop())
                if tasks[each].depth <= links[0].depth:  # A deeper one may follow that link anyway.
                    tasks[each].after = [*{*tasks[each].after, links[0].output}]
            links = (*links, task)[-rounds:]
        fed.append(links)


def _only_readers(graph: Graph, makers: dict[int, int]) -> dict[int, int]:
    """By task: the one task that takes its outputs, if nothing else does."""
    readers: dict[int, int] = {}
    for at, task in enumerate(graph.tasks):
        for maker in (makers[slot] for slot in (*task.inputs, *task.after) if slot in makers):
            readers[maker] = at if readers.get(maker, at) == at else _SEVERAL
    others = [*graph.kept.values(), *(each.slot for each in graph.exports)]
    others += [view.parent for view in graph.views]
    others += [slot for loop in graph.loops for slot in loop.initial]
    return readers | {makers[slot]: _SEVERAL for slot in others if slot in makers}
