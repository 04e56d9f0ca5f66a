"""What a run of an earlier release is told when it goes on with physics that has been corrected."""

from collections.abc import Iterable, Sequence

import lockstep
from lockstep.apps.md.config.stages import Stage

Fault = tuple[tuple[int, int, int], str]
"""The release that has corrected it, and what was wrong."""


def notes(schedule: Sequence[Stage], boundary: str, of_potential: Iterable[Fault]) -> list[str]:
    if not (release := lockstep.earlier_release(parts=3)):
        return []
    kinds = {each.kind for stage in schedule for each in stage.keys.thermostats}
    faults = [
        ((0, 4, 0), f"the {kind} thermostat could be about 1% too cold")
        for kind in sorted(kinds & {"langevin", "csvr"})
    ]
    if {"s", "m"} & {*boundary} and any(stage.keys.barostat for stage in schedule):
        faults.append(((0, 8, 1), "the barostat saw an s or m face move only between steps"))
    return [
        f"Changed physics: before {'.'.join(map(str, since))}, {fault}. "
        "The steps from here on are corrected."
        for since, fault in (*faults, *of_potential)
        if release < since
    ]
