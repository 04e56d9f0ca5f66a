"""Publishes a step as the script would: its thermo columns, and what it writes to its files."""

import bisect
import itertools
import math
import re
from collections.abc import Iterator, Mapping
from typing import Any

import lockstep
from lockstep.apps.lammps import outputs
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread import atom_files, formulas, reports
from lockstep.apps.lammps.spread.atom_files import DATA_ROW_BYTES, Constants, Section
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.plan import Data, Frame, Obstacle, Plan, Run, Text
from lockstep.apps.md import snapshot
from lockstep.apps.md.observer import Observer
from lockstep.apps.md.simulation import STATE
from lockstep.apps.md.snapshot import System

WRITTEN = "written by the set-up"
"""A block of partition 0, in the initial state and in step 0."""

_ENDS = "ends of runs"
_PAUSES_MAX = 100
_ROWS_PER_TASK = 20_000
_MARK = re.compile(reports.MARK.format(r"(\d+)").encode())


class Writer(Observer):
    """md counts timesteps on from the first run, whatever `reset_timestep` does to the script's."""

    def __init__(self, plan: Plan, timesteps_per_step: int) -> None:
        self._plan, self._pace = plan, timesteps_per_step
        lengths = [run.last - run.first for run in plan.runs]
        self._firsts = [*itertools.accumulate((-(-n // self._pace) for n in lengths), initial=0)]
        self._counted = [*itertools.accumulate(lengths, initial=0)]
        self._times = [*itertools.accumulate((run.duration for run in plan.runs), initial=0.0)]
        self.steps = self._firsts[-1]
        parts = (part for each in plan.formulas() for part in formulas.parts(each))
        self._kept = {p[1] for p in parts if isinstance(p, list) and p[0] == formulas.AFTER}
        self.late: list[Section] = []
        """Data files that are too large for the last step. Each section gets a further one."""
        self._compose, self._values = (
            lockstep.task(outputs=2)(self.compose),
            lockstep.task(self.values),
        )
        self._find_room()

    def pauses(self, step: int) -> dict[int, set[str]]:
        number, run, begin, end = self._place(step)
        return {
            self._counted[number] + at - run.first: {
                name
                for each in run.due(at)
                if isinstance(each, Frame)
                for name in atom_files.blocks_for(each)
            }
            for at in run.pauses(begin, end)
        }

    def clock(self, step: int) -> tuple[int, float]:
        _, run, _, end = self._place(step)
        return end, run.time + (end - run.first) * run.dt

    def publish(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        groups: tuple[str, ...],
        pieces: Mapping[int, dict[str, Any]],
        values: Any,
    ) -> None:
        number, run, _, _ = self._place(step.number)
        given, entries = Constants(system.masses, system.units, system.boundary), []
        for counted, piece in pieces.items():
            now = self._values(number, counted, values, system.origin, system.lengths)
            due: list[Any] = [*run.due(run.first + counted - self._counted[number])]
            if step.number >= self.steps:
                due = [self.late[step.number - self.steps]]
            entries.append((now, [*self._declare_files(step, due, piece, groups, now, given)]))
        written: Any = step.snapshot(WRITTEN) if WRITTEN in step.names else []
        result, ends = self._compose(number, written, entries, step.carried(_ENDS))
        step.publish_all(result)
        step.carry(_ENDS, ends)

    def _declare_files(
        self,
        step: lockstep.AnalysisStep,
        due: list[Any],
        piece: dict[str, Any],
        groups: tuple[str, ...],
        values: Any,
        given: Constants,
    ) -> Iterator[Any]:
        def slices(names: Any) -> list[dict[str, Any]]:
            count = len(piece[snapshot.IDS].value) // _ROWS_PER_TASK + 1
            parts = zip(*(piece[name].split(count) for name in names), strict=True)
            return [dict(zip(names, each, strict=True)) for each in parts]

        for output in due:
            if isinstance(output, Text):
                yield output
            elif isinstance(output, Frame):
                bit = 0 if output.group == "all" else 1 << groups.index(output.group)
                names, box = sorted(atom_files.blocks_for(output)), step.broadcast(values)
                rows = [
                    atom_files.frame_rows(output, each, bit, box, given) for each in slices(names)
                ]
                yield atom_files.join_frame(output, step.gather(rows), values, given)
            else:
                for section in self._sections(output):
                    rows = [atom_files.section_rows(section, each) for each in slices(STATE)]
                    yield atom_files.join_section(section, step.gather(rows), values, given)

    def values(
        self, number: int, counted: int, of_md: Mapping[int, Values], *box: snapshot.Vector
    ) -> Values:
        """md says nothing of a box that cannot change."""
        run, (origin, lengths) = self._plan.runs[number], box
        timestep = run.first + counted - self._counted[number]
        return {
            "origin": dict(zip("xyz", origin, strict=True)),
            "lengths": dict(zip("xyz", lengths, strict=True)),
            "volume": math.prod(lengths),
            "dt": run.dt,
            "mass": self._plan.start.mass,
            **of_md[counted],
            "timestep": timestep,
            "elapsed": timestep - run.first,
            "time": run.time + (of_md[counted]["time"] - self._times[number]),
        }

    def compose(
        self,
        number: int,
        written: list[Piece],
        entries: list[tuple[Values, list[Piece | Text]]],
        ends: dict[int, Values] | None,
    ) -> tuple[dict[str, Any], dict[int, Values]]:
        run, last, pieces = self._plan.runs[number], entries[-1][0], [*written]
        known = (ends or {}) | ({number: last} if number in self._kept else {})

        def filled(text: Text, values: Values) -> Piece:
            def value(mark: re.Match[bytes]) -> bytes:
                formula, form = self._plan.marks[int(mark[1])]
                return str(form % formulas.evaluate(formula, values, known)).encode()

            return Piece(text.file, _MARK.sub(value, text.text), text.continues)

        for values, due in entries:
            pieces += [filled(each, values) if isinstance(each, Text) else each for each in due]
        columns = {name: formulas.evaluate(each, last, known) for name, each in run.columns.items()}
        files, _ = outputs.take(pieces, lockstep.RESULT_BYTES_MAX)
        return {name: last[name] for name in ("timestep", "time", "atoms")} | columns | files, known

    def _place(self, step: int) -> tuple[int, Run, int, int]:
        """Its run, and the timesteps between which it lies. A further step lies at the end."""
        number = bisect.bisect(self._firsts, min(step, self.steps - 1)) - 1
        run = self._plan.runs[number]
        begin = min(run.first + (step - self._firsts[number]) * self._pace, run.last)
        return number, run, begin, min(begin + self._pace, run.last)

    def _sections(self, output: Data | Section) -> list[Section]:
        if isinstance(output, Section):
            return [output]
        if any(each.data is output for each in self.late):
            return []
        return [Section(output, each, 0, self._plan.start.last_id + 1) for each in (False, True)]

    def _find_room(self) -> None:
        plan, room = self._plan, outputs.bytes_per_step(1)
        atoms, ids = plan.start.summary["count"], plan.start.last_id + 1
        for run in plan.runs:
            timesteps, size = min(self._pace, run.last - run.first), 0
            if len(run.pauses(run.first, run.first + min(timesteps, 10**6))) > _PAUSES_MAX:
                raise Obstacle.at(
                    run.line,
                    f"md writes at most {_PAUSES_MAX} times in a step: lower timesteps_per_step",
                )
            frames = [(each, 1) for each in run.after]
            frames += [
                (e.output, e.at_first + -(-timesteps // e.every)) for e in run.periodic if e.every
            ]
            size = plan.written_bytes * (run is plan.runs[0]) + sum(
                count * atom_files.frame_bytes(each, atoms)
                for each, count in frames
                if isinstance(each, Frame)
            )
            for data in (each for each in run.after if isinstance(each, Data)):
                if (
                    size + 2 * DATA_ROW_BYTES * atoms > room
                    and run is plan.runs[-1]
                    and ids < 8 * atoms
                ):
                    firsts = range(0, ids, width := room // DATA_ROW_BYTES)
                    self.late += [
                        Section(data, v, at, at + width) for v in (False, True) for at in firsts
                    ]
                else:
                    size += 2 * DATA_ROW_BYTES * atoms
            if size > room:
                raise Obstacle.at(
                    run.line, f"a step might write {size:,} bytes, and it publishes {room:,}"
                )
