"""What follows from a stage's keys: its integrator, and what its pieces have."""

import numpy as np

from lockstep.apps.atoms.formats.held import Held
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.config.conditions import ALL
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate.couplings import Couplings
from lockstep.apps.md.integrate.dynamics import Dynamics
from lockstep.apps.md.integrate.integrator import MOVE_MAX, Integrator
from lockstep.apps.md.integrate.minimizer import Minimizer


class Staging:
    def __init__(
        self,
        system: System,
        stage: Stage,
        seed: int,
        reports: bool,
        earlier: "Staging | None",
        held: Held | None = None,
    ) -> None:
        self.stage, keys = stage, stage.keys
        self.reports = reports or bool(keys.velocities) or not _is_plain(stage, "csvr")
        """Whether its pieces have the box and the virial tensor."""
        inertia = max(system.masses) * UNITS[system.units].kinetic
        self.force_max = MOVE_MAX * system.cutoff * inertia / stage.dt / stage.dt
        """Twice this would blow the run up, whichever way a free atom was moving."""
        self._couplings: Couplings | None = None
        self.integrator = Integrator(system, stage, seed)
        if keys.minimize:
            self.integrator = Minimizer(system, stage, seed)
        elif not _is_plain(stage):
            before = earlier._couplings if earlier else None
            self._couplings = Couplings(system, stage, seed, before, None if earlier else held)
            self.integrator = Dynamics(system, stage, seed, self._couplings)

    def held(self, variables: Reals | None, fixes: dict[str, str]) -> Held:
        plain = Held(self.stage.dt, self.stage.groups)
        if self._couplings is None or variables is None or not np.isfinite(variables).all():
            return plain
        return self._couplings.held(variables, fixes)


def _is_plain(stage: Stage, *thermostats: str) -> bool:
    """Whether `Integrator` can do all that it asks for, apart from such `thermostats`."""
    keys = stage.keys
    return (
        not (keys.forces or keys.freeze or keys.move or keys.adaptive_dt or keys.minimize)
        and keys.integrate in (None, (ALL,))
        and not keys.changing_axes
        and len(keys.thermostats) < 2
        and all(each.acts_on == ALL for each in keys.thermostats)
        and all(each.kind in ("langevin", *thermostats) for each in keys.thermostats)
    )
