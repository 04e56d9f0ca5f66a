"""The keys of a synthetic run file."""

import math
from typing import Annotated, Literal

from msgspec import Meta, Struct

import lockstep
from lockstep.apps.synthetic.loads import Bytes, Loads
from lockstep.apps.synthetic.schedules import Costs, Schedules, Sizes
from lockstep.apps.synthetic.table import Table

Partitions = Annotated[int, Meta(ge=1, le=65_536)]


class Settings(Struct, frozen=True, forbid_unknown_fields=True):
    costs: str | None = None
    mode: Literal["burn", "sleep"] = "burn"
    rounds: Annotated[int, Meta(ge=0)] = 3
    halo_bytes: Bytes = 32_768
    gather_halos: bool = False
    tile_bytes: Bytes = 16_384
    result_bytes: Bytes = 262_144
    grid: tuple[Partitions, Partitions, Partitions] | None = None
    markers: Annotated[int, Meta(ge=0, le=1000)] = 0
    deterministic: bool = True
    steps: Annotated[int, Meta(ge=1)] | None = None
    partitions: Partitions | None = None
    seed: int = 0
    sim: Costs | None = None
    analysis: Costs | None = None
    piece: Sizes | None = None

    @property
    def passes(self) -> int:
        """Rounds of simulation tasks. Without any halo exchange there is still one."""
        return max(self.rounds, 1)

    def loads(self) -> Loads:
        cells = math.prod(self.grid) if self.grid else None
        loads = self._schedules(cells) if self.costs is None else self._table(self.costs)
        for key, count in (("partitions", self.partitions), ("grid", cells)):
            if count not in (None, loads.partitions):
                raise lockstep.ProgramError(
                    f"{key} gives {count} partitions, but the run has {loads.partitions}"
                )
        return loads

    def _table(self, name: str) -> Table:
        if self.sim or self.analysis or self.piece:
            raise lockstep.ProgramError(
                "the run file has both a cost table and [sim], [analysis] or [piece]; keep one"
            )
        # The identity has what the table says about bytes. Its costs and its length are free.
        return Table(lockstep.input_file(name, may_change=True), self.steps)

    def _schedules(self, cells: int | None) -> Schedules:
        partitions = self.partitions or cells
        if not self.steps or not partitions:
            raise lockstep.ProgramError(
                "the run file needs either costs (a cost table), or steps and partitions"
            )
        sim, analysis = self.sim or Costs(), self.analysis or Costs()
        return Schedules(
            self.steps, partitions, self.passes, self.seed, sim, analysis, self.piece or Sizes()
        )
