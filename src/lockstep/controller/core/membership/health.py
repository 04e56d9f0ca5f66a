"""One measure of a node's health: its debt, the time that it has cost runs and not yet made good.

Work pays the debt off. A node whose debt reaches the price of a recovery is put on probation, and
for twice as long each time that it relapses. See journal/node-health.md.

What the runtime sees for itself counts for the whole cluster. What a program's tasks show counts
only for their run, since the program may be to blame, until the runs of two users agree.
"""

from collections import defaultdict
from collections.abc import Callable, Collection
from typing import NamedTuple

from msgspec import Struct

RECOVERY_S = 5.0
"""About what the loss of a node costs its runs."""

_PAYS_MAX = 0.05  # Of each second in service. In a large cluster, a node pays its share.
_TERM_PER_NODE_S, _FIRST_TERM_MAX_S = 2.0, 30.0  # So a first term costs less than a recovery.
_TERM_MAX_S = 3600.0
_HALF_LIFE_S = 600.0  # Of the memory of its last term.


class Symptom(NamedTuple):
    why: str  # A clause about the node.
    cost_s: float = RECOVERY_S
    term_s: float = 0.0  # The shortest probation for it.
    is_grave: bool = False  # A run rather goes back to its last saved step than on with the node.


class Case(Struct):
    """What is held against one node, by one run or by the cluster."""

    node: str
    run: str = ""
    user: str = ""  # Once other nodes have done what this one could not: whose run it is.
    why: str = ""
    is_grave: bool = False
    is_relapse: bool = False
    debt_s: float = 0.0
    term_s: float = 0.0
    left_s: float = 0.0  # Of its probation.
    least_s: float = 0.0  # The `Symptom.term_s` from which its term has grown.


class Health:
    def __init__(self) -> None:
        self.cases: dict[tuple[str, str], Case] = {}  # By node and run.
        self.changes = 0  # Counts the probations that have begun or ended.

    def charge(self, node: str, symptom: Symptom, nodes: int, run: str = "") -> None:
        """The cluster has so many `nodes`."""
        case = self.cases.setdefault((node, run), Case(node, run))
        case.debt_s = min(RECOVERY_S, case.debt_s + symptom.cost_s)
        if case.debt_s < RECOVERY_S:
            return
        first_s = max(symptom.term_s, min(_TERM_PER_NODE_S * nodes, _FIRST_TERM_MAX_S))
        self.changes += 1
        if symptom.term_s < case.least_s:  # A lesser trouble is no relapse of a greater one.
            if case.left_s >= first_s:
                return
            case.term_s = case.left_s = 0.0
        case.is_relapse, case.least_s = case.term_s > 0, symptom.term_s
        if not case.left_s:
            case.term_s, case.is_grave = min(2 * case.term_s, _TERM_MAX_S), False
        if not case.is_grave:
            case.why, case.is_grave = symptom.why, symptom.is_grave
        case.left_s = case.term_s = max(case.term_s, first_s)

    def relieve_others(self, node: str, run: str, seconds: float) -> None:
        """What befalls a run on one node speaks for its other nodes."""
        for case in self.cases.values():
            if case.run == run and case.node != node and not case.left_s:
                case.debt_s = max(0.0, case.debt_s - seconds)

    def confirm(self, node: str, run: str, user: str) -> None:
        """The run has shown that the fault is the node's."""
        if case := self.cases.get((node, run)):
            case.user = user
            self.changes += 1

    def pardon(self, node: str, run: str = "") -> None:
        self.changes += self.cases.pop((node, run), None) is not None

    def tick(self, elapsed_s: float, up: Collection[str], is_quiet: Callable[[str], bool]) -> None:
        """The cluster counts only the time for which a node is there, and frees no quiet one."""
        for key, case in list(self.cases.items()):
            if not (case.run or case.node in up):
                continue
            if case.left_s:
                if case.run or case.left_s > elapsed_s or not is_quiet(case.node):
                    case.left_s = max(0.0, case.left_s - elapsed_s)
                    self.changes += not case.left_s
                continue
            case.debt_s = max(0.0, case.debt_s - elapsed_s * min(_PAYS_MAX, 1 / (len(up) or 1)))
            case.term_s *= 0.5 ** (elapsed_s / _HALF_LIFE_S)
            if not case.debt_s and case.term_s < 1:
                del self.cases[key]

    def on_probation(self, run: str = "") -> list[Case]:
        """The cluster's cases, or those that keep nodes from a run's tasks. The worst are first."""
        cases = [case for case in self.cases.values() if case.left_s]
        users = defaultdict[str, set[str]](set)
        for case in cases:
            users[case.node].update(filter(None, [case.user]))
        found = (c for c in cases if c.run == run or (run and c.user and len(users[c.node]) > 1))
        return sorted(found, key=lambda case: (case.run != run, -case.term_s, case.node))
