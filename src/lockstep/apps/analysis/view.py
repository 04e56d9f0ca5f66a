"""One selection of atoms, and the frames and dumps that are made of it."""

import operator
from collections.abc import Callable
from typing import Any, NamedTuple, TypeVar

import lockstep
from lockstep.apps.analysis import selection
from lockstep.apps.analysis.custom import Workshop
from lockstep.apps.analysis.dump import Dump
from lockstep.apps.analysis.materials import dislocations
from lockstep.apps.analysis.quantities import Values
from lockstep.apps.analysis.render import bonds, legend
from lockstep.apps.analysis.render.colours import Colouring
from lockstep.apps.analysis.render.frame import Renderer
from lockstep.apps.analysis.selection import Selection
from lockstep.apps.analysis.settings import AnalysisSettings, Distances, is_due
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.snapshot import System

T = TypeVar("T")


class Moment(NamedTuple):
    """When and where a snapshot was taken. With blocks for the first three, a graph is reused."""

    number: Any  # Of its step.
    timestep: Any
    time: Any  # None if it follows from the timestep.
    system: System
    is_placed: bool = True  # Whether each piece has the atoms of its cell.

    def when(self, step: lockstep.Step, question: Callable[[int], T]) -> T:
        is_later = isinstance(self.number, lockstep.Block)
        return step.when(question) if is_later else question(self.number)


class View:
    def __init__(
        self, name: str, system: System, settings: AnalysisSettings, workshop: Workshop
    ) -> None:
        self.settings = settings
        self._prefix = f"{name}." if name else ""
        self._selection = Selection(system, settings, workshop)
        self.needs: set[str] = set()
        self.depth = 0.0
        """How far beyond its partition a frame must see."""
        self.has_bonds = False
        self.renderer: Renderer | None = None
        if settings.frame_every:
            distances = Distances(system, settings)
            self._colouring = Colouring(system, settings, workshop)
            self.renderer, self.depth = (
                Renderer(system, settings, distances, name),
                distances.picture,
            )
            self.needs.update(self._colouring.needs, self._selection.needs)
            self._line_stick = distances.line_stick * bool(distances.line_radius)
            self.has_bonds = distances.bond_radius > 0
            self.needs.update([snapshot.BONDED_TO] * self.has_bonds)
        if settings.dump_every:
            self._dump = Dump(
                system, settings.dump_columns, workshop, settings.dump_format == "binary"
            )
            self.needs.update(self._dump.needs, self._selection.needs)
        if settings.colour == "structure":
            self.needs.add("structure")  # For its counts, even without frames.

    @property
    def purpose(self) -> str:
        return f"{self._prefix}frame"

    def needs_in(self, step: int) -> set[str]:
        needs = set[str]()
        if is_due(self.settings.frame_every, step):
            needs.update(self._colouring.needs, self._selection.needs)
        if is_due(self.settings.dump_every, step):
            needs.update(self._dump.needs, self._selection.needs)
        return needs

    def declare(
        self, step: lockstep.AnalysisStep, now: Moment, values: Values, ghosts: Any, border: Any
    ) -> None:
        """`border` has the cells `Around` the partition, and the rows of the atoms they see."""
        frames, dumps = self.settings.frame_every, self.settings.dump_every
        has_frame, has_dump = now.when(step, lambda n: (is_due(frames, n), is_due(dumps, n)))
        if not (has_frame or has_dump):
            return
        shown, count = self._selection.declare(step, now.system, values)
        if shown is not None:
            count = step.reduce(operator.add, count)
            step.publish(f"{self._prefix}shown", count)
        if self.renderer and has_frame:
            colours, key = self._colouring.declare(step, values, shown, self._prefix)
            atoms = [values[snapshot.POSITIONS], values[snapshot.TYPES], colours]
            seen = None if shown is None else selection.declare_seen(step, shown, ghosts, *border)
            sticks = lines = None
            if self._line_stick and dislocations.LINES in values:
                found = values[dislocations.LINES], self.settings.dislocations
                lines = dislocations.declare_sticks(
                    step, *found, now.system, self._line_stick, border[0]
                )
                if not step.partition:
                    key = dislocations.add_to_key(key, *found, None if shown is None else count)
            if self.has_bonds:
                sticks = bonds.declare_sticks(
                    step, values[bonds.FOUND], atoms, seen, ghosts, border
                )
            if seen is not None:
                *atoms, ghosts = selection.drop_hidden(seen, atoms, ghosts)
            clock = (now.timestep, now.time, now.system.dt, now.system.units)
            caption = legend.Caption("" if step.partition else name_time(*clock), key)
            number = now.when(step, int) if self.settings.camera.moves else 0
            renderer = self.renderer.at(number, now.system, now.is_placed)
            frame = renderer.declare(step, now.system, atoms, ghosts, (sticks, lines), caption)
            if frame is not None:
                step.publish(f"{self._prefix}frame", frame)
        if has_dump:
            with lockstep.naming(f"{self._prefix}dump"):
                dump = self._dump.declare(step, values, shown, now.system, now.timestep)
            step.publish(f"{self._prefix}dump", dump)


@lockstep.task
def name_time(timestep: int, time: float | None, dt: float, units: str) -> str:
    if time is None and not dt:
        return f"timestep {timestep}"
    return legend.name_time(timestep * dt if time is None else time, units)
