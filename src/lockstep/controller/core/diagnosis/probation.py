"""Says which nodes are set aside, why, and when they will be tried again."""

from lockstep.controller.core.diagnosis.delays import duration
from lockstep.controller.core.membership.health import Case
from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.record import RunRecord

_NAMED_MAX = 2


def of_node(name: str, membership: Membership) -> list[str]:
    cases = (case for case in membership.health.cases.values() if case.node == name)
    return [
        _describe(case, f" for run {case.run}" * bool(case.run)) for case in cases if case.left_s
    ]


def of_run(record: RunRecord, membership: Membership) -> list[str]:
    if not record.phase.active:
        return []
    guests = {name: case for name, case in membership.aside.items() if name in record.plan.crew}
    cases = [*(guests | membership.barred(record.id)).values()]
    more = [f"so are {len(cases) - _NAMED_MAX} more"] * (len(cases) > _NAMED_MAX)
    return [*(f"{case.node} is {_describe(case)}" for case in cases[:_NAMED_MAX]), *more]


def _describe(case: Case, scope: str = "") -> str:
    when = duration(max(1.0, case.left_s))
    return f"set aside{scope}, since {case.why}, and is tried again in {when}"
