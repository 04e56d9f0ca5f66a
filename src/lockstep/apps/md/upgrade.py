"""What a run of an earlier release is told when it goes on with physics that has been corrected."""

from collections.abc import Iterable, Sequence

import lockstep
from lockstep.apps.md.config.stages import Stage

_CORRECTED = (0, 4)


def notes(schedule: Sequence[Stage], of_potential: Iterable[str] = ()) -> list[str]:
    """`of_potential` says what was wrong with the potential, if anything was."""
    if (lockstep.earlier_release() or _CORRECTED) >= _CORRECTED:
        return []
    kinds = {each.kind for stage in schedule for each in stage.keys.thermostats}
    faults = [
        f"the {kind} thermostat could be about 1% too cold"
        for kind in sorted(kinds & {"langevin", "csvr"})
    ]
    return [
        f"Changed physics: before 0.4.0, {fault}. The steps from here on are corrected."
        for fault in (*faults, *of_potential)
    ]
