"""Which measurements a step leaves out, by the table `every`."""

from collections.abc import Mapping, Sequence, Set
from typing import NamedTuple

import msgspec

from lockstep import ProgramError
from lockstep.apps.analysis.custom import UserFunction
from lockstep.apps.analysis.quantities import MEASURED_BY
from lockstep.apps.analysis.settings import AnalysisSettings, is_due, listed
from lockstep.apps.analysis.view import View

CLUSTER_ARRAYS = ("cluster", "cluster_size")

_ARRAYS: dict[str, tuple[str, ...]] = {
    **dict.fromkeys(("rdf", "partial_rdf", "surface", "dislocations"), ()),
    "clusters": CLUSTER_ARRAYS,
    "structures": ("structure",),
    **MEASURED_BY,
    "grains": ("grain",),  # Its others are those of the templates.
}
"""By measurement: the per-atom values for whose sake it runs even when it is not due."""


class Periods(NamedTuple):
    every: Mapping[str, int] = {}
    functions: Sequence[UserFunction] = ()
    views: Sequence[View] = ()
    has_partial_rdf: bool = False

    @classmethod
    def of(
        cls, settings: AnalysisSettings, functions: Sequence[UserFunction], views: Sequence[View]
    ) -> "Periods":
        own = {each.name for each in functions}
        for name in settings.every:
            if (name in own) == (name in _ARRAYS):
                raise ProgramError(
                    f"analysis.every.{name} could be your function or Lockstep's: rename yours"
                    if name in own
                    else f"analysis.every has {name!r}, but takes {', '.join(_ARRAYS)}, "
                    "and the name of a function in measure or total"
                )
        return cls(settings.every, functions, views, settings.partial_rdf)

    def without_dropped(self, steered: AnalysisSettings) -> AnalysisSettings:
        """A function that is steered off takes its period along."""
        kept = {each.rpartition(":")[2] for each in listed(steered.measure) + listed(steered.total)}
        dropped = {each.name for each in self.functions} - kept - _ARRAYS.keys()
        every = {name: each for name, each in steered.every.items() if name not in dropped}
        return msgspec.structs.replace(steered, every=every)

    def skipped(self, step: int) -> frozenset[str]:
        """The names of measurements and functions."""
        undue = {name for name, every in self.every.items() if not is_due(every, step)}
        if self.has_partial_rdf and "partial_rdf" not in undue:
            undue.discard("rdf")  # It has their distances.
        needs = {n for each in self.functions if each.name not in undue for n in each.parameters}
        needs.update(*(view.needs_in(step) for view in self.views))
        return frozenset(name for name in undue if needs.isdisjoint(_ARRAYS.get(name, ())))


def without(needs: Set[str], skipped: Set[str]) -> set[str]:
    return {*needs}.difference(*(_ARRAYS.get(name, ()) for name in skipped))
