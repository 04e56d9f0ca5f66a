"""Says from the register's decisions which nodes are in service, and turns drains into decisions.

Machines that have given each other up can bring decisions of which none is known to be the last.
The node then stays as the ledger had it. If it is *disputed*, it is named until its next order.
"""

from collections.abc import Mapping

from msgspec import Struct, structs

from lockstep.protocol.client import NO_TICKET, Drain
from lockstep.protocol.drains import Decision, Service, Tickets
from lockstep.protocol.orders import overruled, standing

Decisions = Mapping[str, Decision]
"""About one node, by `Term.holder`."""


class Proposal(Struct, frozen=True, array_like=True):
    """A drain that has no version yet, for lack of a quorum. Only the ledger has it."""

    service: Service
    replaces: tuple[int, ...]  # The versions of the decisions that stood then.
    tickets: Tickets = Tickets()  # Of the orders since those.

    def still_holds(self, decisions: Decisions, is_own: bool) -> bool:
        """An earlier leader's yields to a decision that it did not know, which may be later."""
        if any(is_overtaken(ticket, decisions) for ticket in self.tickets.last[-1:]):
            return False  # It was sent again, to a ledger that had forgotten its first time.
        return is_own or self.replaces == versions(decisions)


def versions(decisions: Decisions) -> tuple[int, ...]:
    return tuple(sorted(each.version for each in standing(decisions).values()))


def services(decisions: Decisions) -> set[Service]:
    return {each.in_force for each in standing(decisions).values()}


def is_disputed(decisions: Decisions) -> bool:
    """Whether only some of those that stand have it in service."""
    return len({each is Service.IN_SERVICE for each in services(decisions)}) > 1


def upheld(decisions: Decisions, before: Service | None) -> Service:
    """A node that is drained may be switched off, so that is the safer guess."""
    rivals = services(decisions)
    if len(rivals) == 1:
        return rivals.pop()
    return before if before is not None and before in rivals else Service.DRAINING


def tickets(decisions: Decisions, proposal: Proposal | None = None) -> Tickets:
    decided = max((each.tickets for each in standing(decisions).values()), default=Tickets())
    return decided + proposal.tickets if proposal else decided


def ticket_of(request: Drain) -> Tickets:
    return Tickets() if request.ticket == NO_TICKET else Tickets(1, (request.ticket,))


def is_overtaken(ticket: bytes, decisions: Decisions, proposal: Proposal | None = None) -> bool:
    """Whether that order has taken effect, and another has come since."""
    last = tickets(decisions, proposal).last
    is_known = ticket in last or any(ticket in each.tickets.last for each in decisions.values())
    return is_known and (ticket,) != last[-1:]


def is_late(request: Drain, decisions: Decisions, proposal: Proposal | None) -> bool:
    """Whether it could undo an order that came after its first time."""
    known = tickets(decisions, proposal)
    may_be_forgotten = request.after is not None and known.count - request.after > len(known.last)
    if may_be_forgotten and request.ticket not in known.last:
        return True
    return is_overtaken(request.ticket, decisions, proposal)


def replacing(decisions: Decisions, holder: str, new: Decision) -> dict[str, Decision]:
    return overruled(standing(decisions)) | {holder: new}


def with_return(decisions: Decisions) -> dict[str, Decision]:
    """For a node that was given up, and is heard again."""
    gone = {h: each for h, each in standing(decisions).items() if each.service is Service.GIVEN_UP}
    return {holder: structs.replace(each, is_back=True) for holder, each in gone.items()}
