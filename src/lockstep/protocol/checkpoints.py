"""The checkpoints that a cluster writes by itself, to a folder that all its hosts share."""

import shlex

from msgspec import Struct


class SharedFolder(Struct, frozen=True):
    path: str
    every_s: float


class Wanted(Struct, frozen=True, array_like=True):
    """A published step, which the vaults leave on their disks until it is in the folder."""

    step: int
    generation: int  # Of its pieces.
    digest: bytes  # Of its snapshot.
    chain: bytes  # The hash of its result.


class Outcome(Struct, frozen=True, array_like=True):
    """A vault's word on a step: where its checkpoint is, or else what holds it up."""

    step: int
    path: str = ""
    trouble: str = ""


class Checkpoints(Struct, frozen=True, omit_defaults=True):
    """A run's, in its record."""

    latest: str = ""  # The path.
    wanted: Wanted | None = None
    began_s: float = 0.0  # When the last one was wanted, by the run's `Totals.wall_s`.
    trouble: str = ""

    @property
    def remedy(self) -> str:
        command = f"lockstep submit --from {shlex.quote(self.latest)}"
        return self.latest and f"`{command}` goes on from its last checkpoint"
