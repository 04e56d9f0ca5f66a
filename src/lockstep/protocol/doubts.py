"""The steps of a run in which a node that computes wrong numbers may have had a part."""

from collections.abc import Iterable

from msgspec import Struct, structs

from lockstep.words import few, span


class Doubt(Struct, frozen=True):
    nodes: tuple[str, ...]
    task: str  # The one on which they differed.
    outvoted: bool  # Otherwise they differ from each other, and nothing says who is right.
    first: int
    last: int | None = None  # Once the run has gone on without them.
    made_of: str = ""  # A file that another run has made, if the doubt is about that.

    def __str__(self) -> str:
        if self.made_of:
            return f"in doubt: all steps, since the run has read {self.made_of}, which is in doubt"
        steps = span(range(self.first, (self.last or 0) + 1))
        steps = f"the steps from {self.first} on" if self.last is None else steps
        if self.outvoted:
            what = f"{few(self.nodes)} computed task {self.task} otherwise than the other machines"
            return f"in doubt: {steps}, and what follows from that, since {what}"
        what = f"{few(self.nodes)} differ on task {self.task}, and no further machine can judge"
        remedy = "a task that is meant to depend on its machine needs `varies=True`"
        return f"in doubt: {steps}, since {what} ({remedy})"


class OpenVote(Struct, frozen=True):
    """Machines differ, and `asker` holds `step` back for the verdict. No fault may forget that."""

    asker: str
    step: int
    doubt: Doubt  # If there is never a verdict.


def through(doubts: Iterable[Doubt], step: int) -> tuple[Doubt, ...]:
    """Those that the state after a step inherits, as far as they concern the steps up to it."""
    cut = (
        structs.replace(each, last=step if each.last is None else min(each.last, step))
        for each in doubts
        if each.first <= step and (each.last is None or each.first <= each.last)
    )
    return tuple(dict.fromkeys(cut))


def spoilt(doubts: Iterable[Doubt]) -> str:
    """Why results with these doubts are no success, if so."""
    found = next(iter(doubts), None)
    return f"{found}: compute those steps again, from an earlier snapshot" if found else ""
