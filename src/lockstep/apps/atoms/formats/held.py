"""What a kept snapshot says of its run beyond the atoms, so that a branch can go on with it."""

from msgspec import Struct

from lockstep.apps.atoms.snapshot import Vector

UNTOLD = (
    "may be of a release before 0.10.0, which did not note a stage's timestep, its groups, "
    "and the state of its thermostats and barostat"
)


class Piston(Struct, frozen=True):
    """The state of a barostat."""

    group: str
    chain: list[float]
    rates: Vector
    reference: Vector  # The box's lengths when it began, and then their volume.
    volume: float
    heat: float  # That gives its masses, unless a thermostat does.


class Held(Struct, frozen=True, omit_defaults=True):
    dt: float
    groups: tuple[str, ...] = ()  # In the order of their bits.
    chains: dict[str, list[float]] = {}  # The velocities of Nose-Hoover chains, by their groups.
    barostat: Piston | None = None
    fixes: dict[str, str] = {}  # A script's ids for those, by their groups.
    is_untold: bool = False  # The run may have had more than its snapshot says.
