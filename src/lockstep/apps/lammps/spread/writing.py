"""Publishes a step as the script would: its thermo columns, and what it writes to its files."""

import bisect
import itertools
import math
import re
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.box import Box
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.lammps.driver import failures, outputs
from lockstep.apps.lammps.image import Piece
from lockstep.apps.lammps.spread import (
    atom_files,
    averages,
    faces,
    formulas,
    per_atom,
    reports,
)
from lockstep.apps.lammps.spread.atom_files import DATA_ROW_BYTES, Section
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.per_atom import Constants
from lockstep.apps.lammps.spread.plan import (
    Average,
    Data,
    Dense,
    Frame,
    Handover,
    Kept,
    Obstacle,
    Output,
    Plan,
    PlannedRun,
    Text,
)
from lockstep.apps.md.config.stages import Stage
from lockstep.apps.md.integrate import thermo
from lockstep.apps.md.observer import Failure, Observer
from lockstep.apps.md.timestep.peers import Peers
from lockstep.apps.md.timestep.pieces import STATE

_WRITTEN = "written by the set-up"  # A note of step 0.
ENDS, _AVERAGES, _WARNED = "ends of runs", "averages", "last run that warned"
_BOX = frozenset({"origin", "lengths"})  # As parameters of a function in [analysis].
_PAUSES_MAX = 100
ROOM_BYTES = lockstep.RESULT_BYTES_MAX // 2
"""For what LAMMPS itself writes in a step, on one core. The other half is for frames."""
_ROWS_PER_TASK = 20_000
MARK = re.compile(reports.MARK.format(r"(\d+)").encode())


class Writer(Observer):
    """md counts timesteps on from the first run, whatever `reset_timestep` does to the script's."""

    views: tuple[str, ...] = ()  # Of the analysis.

    def __init__(
        self, plan: Plan, timesteps_per_step: int, written: Callable[[], list[Piece]]
    ) -> None:
        """`written` reads what the set-up has written."""
        self._plan, self._pace, self._written = plan, timesteps_per_step, written
        lengths = [run.last - run.first for run in plan.runs]
        self._firsts = [*itertools.accumulate((-(-n // self._pace) for n in lengths), initial=0)]
        self._counted = [*itertools.accumulate(lengths, initial=0)]
        self._times = [*itertools.accumulate((run.duration for run in plan.runs), initial=0.0)]
        self.steps = self._firsts[-1]
        parts = (part for each in plan.formulas() for part in formulas.parts(each))
        self.used_ends = {p[1] for p in parts if isinstance(p, list) and p[0] == formulas.AFTER}
        self._kept = self.used_ends | {  # Added lines may use a variable that none does yet.
            at for at, run in enumerate(plan.runs) if any(isinstance(e, Kept) for e in run.after)
        }
        self.late: list[Section] = []
        """Data files that are too large for the last step. Each section gets a further one."""
        self._compose, self._values = (
            lockstep.task(outputs=4)(self.compose),
            lockstep.task(self.values),
        )
        self.arrays = {name for run in plan.runs for name in run.per_atom}
        self.counts_dense = any(isinstance(e, Dense) for run in plan.runs for e in run.outputs)
        self._used: list[str] = []
        self._find_room()

    def change(self, peers: Peers, system: System, stage: Stage, before: Any) -> Any:
        return None

    def _filled(self, text: bytes, values: Values, ends: Mapping[int, Values]) -> bytes:
        def value(mark: re.Match[bytes]) -> bytes:
            formula, form = self._plan.marks[int(mark[1])]
            return str(form % formulas.evaluate(formula, values, ends)).encode()

        return MARK.sub(value, text)

    def needs_virials(self, needs: Collection[str]) -> bool:
        needs = [snapshot.NET_FORCES if name == snapshot.FORCES else name for name in needs]
        self._used, runs = sorted({*self.arrays}.intersection(needs)), self._plan.runs
        for run in runs:
            for name in sorted({*run.lacking}.intersection(needs)):
                raise Obstacle.at(run.line, f"[analysis] needs {name}, which md lacks in this run")
            has_loose_face = run.stray and "s" in self._plan.boundary
            # A run that has begun stays where it is, and gets the faces that fit its atoms.
            if has_loose_face and _BOX.intersection(needs) and not lockstep.earlier_identity():
                raise Obstacle.at(run.line, f"[analysis] needs the box, whose `s` face {faces.WHY}")
        wanted = [*self._plan.formulas(), *(r.per_atom.get(n) for r in runs for n in self._used)]
        return snapshot.VIRIALS in per_atom.blocks_for("all", *wanted)

    def per_atom(
        self, step: int, system: System, stage: Stage, piece: dict[str, Any]
    ) -> dict[str, Any]:
        if not self._used:
            return {}
        known, found = self._place(step)[1].per_atom, {}
        for name in (name for name in self._used if name in known):
            blocks = {each: piece[each] for each in sorted(per_atom.blocks_for("all", known[name]))}
            found[name] = per_atom.column(
                known[name], blocks, constants(self._plan, system, stage.groups)
            )
        return found

    def measure(
        self, step: lockstep.Step | Peers, system: System, stage: Stage, timestep: int, piece: Any
    ) -> Any:
        number, run, _, _ = self._place(step.number)
        of_md = thermo.declare(step, system, stage, timestep, piece)
        values = self._values(number, timestep, of_md, system.origin, system.lengths)
        if self.counts_dense:
            values = _with_dense(values, step.reduce(np.add, piece[snapshot.DENSE]))
        if not run.reductions:
            return values
        given = constants(self._plan, system, stage.groups)
        return per_atom.declare_reduced(step, run.reductions, piece, values, given)

    def failure(
        self, step: int, system: System, timestep: int, box: Box, blow_up: str | None
    ) -> Failure | None:
        number, run, _, _ = self._place(step)
        at = run.first + timestep - self._counted[number]
        if blow_up:  # It has md's own count.
            what = re.sub(r" at timestep \d+", "", blow_up)
        elif not (what := _loss(system, box, run.stray and run.stray * (at > run.first))):
            return None
        return Failure(timestep, f"{run.line}: by timestep {at}, {what}", has_atoms=not blow_up)

    def error(self, failure: Failure) -> Exception:
        return lockstep.ProgramError(failures.sum_up([failure.message]))

    def pauses(self, step: int) -> dict[int, set[str]]:
        number, run, begin, end = self._place(step)
        return {
            self._counted[number] + at - run.first: {
                name for each in run.due(at) for name in self._blocks_for(each)
            }
            for at in self._pauses_of(run, begin, end)
        }

    def _pauses_of(self, run: PlannedRun, begin: int, end: int) -> Collection[int]:
        return run.pauses(begin, end)

    def begin(self, peers: Peers, system: System, before: Any) -> dict[str, Any]:
        return {} if peers.number else {_WRITTEN: self._written()}

    def _blocks_for(self, output: Output) -> Collection[str]:
        return atom_files.blocks_for(output) if isinstance(output, Frame) else ()

    def fix_ids(self, step: int) -> dict[str, str]:
        return self._place(step)[1].fixes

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
        failure: Failure | None,
    ) -> None:
        number, run, _, _ = self._place(step.number)
        given, entries = constants(self._plan, system, groups), []
        keys = (f"lines of file {at}" for at in itertools.count())
        for counted, piece in pieces.items():
            now = _pick(values, counted)
            due: list[Any] = [*run.due(run.first + counted - self._counted[number])]
            if step.number >= self.steps:
                due = [self.late[step.number - self.steps]]
            if failure and counted >= failure.timestep:
                if counted > failure.timestep or not failure.has_atoms:
                    break
                # Only the dumps go on to this timestep, since they show which atom has left.
                due = [each for each in due if isinstance(each, Frame) and each not in run.after]
            files = self._declare_files(step, system, counted, due, piece, now, given, keys)
            entries.append((now, [*files]))
        written: Any = step.snapshot(_WRITTEN) if step.number == step.partition == 0 else []
        names = (ENDS, _AVERAGES, _WARNED)
        reserved = outputs.names_of_views(self.views, step.steering)
        result, *carried = self._compose(
            number, written, entries, failure, reserved, *map(step.carried, names)
        )
        step.publish_all(result)
        for name, block in zip(names, carried, strict=True):
            step.carry(name, block)

    def _declare_files(
        self,
        step: lockstep.AnalysisStep,
        system: System,
        counted: int,
        due: list[Any],
        piece: dict[str, Any],
        values: Any,
        given: Constants,
        keys: Iterator[str],
    ) -> Iterator[Any]:
        def slices(names: Any) -> list[dict[str, Any]]:
            count = len(piece[snapshot.IDS].value) // _ROWS_PER_TASK + 1
            parts = zip(*(piece[name].split(count) for name in names), strict=True)
            return [dict(zip(names, each, strict=True)) for each in parts]

        all_ids = range(self._plan.start.last_id + 1)
        for output in due:
            if isinstance(output, Text | Dense | Average | Kept):
                yield output
            elif isinstance(output, Frame):
                names, now = sorted(atom_files.blocks_for(output)), step.broadcast(values)
                ends = None
                # That ties it to the step before.
                if formulas.AFTER in str([output.columns, output.where]):
                    ends = step.broadcast(step.carried(ENDS))
                rows = [atom_files.frame_rows(output, e, now, ends, given) for e in slices(names)]
                shares = atom_files.declare_shares(
                    step, next(keys), rows, all_ids, output.file.endswith(".gz")
                )
                yield atom_files.join_frame(output, shares, values, given)
            else:
                for section in self._sections(output):
                    rows = [atom_files.section_rows(section, each) for each in slices(STATE)]
                    ids = all_ids[section.first : section.end]
                    shares = atom_files.declare_shares(step, next(keys), rows, ids)
                    yield atom_files.join_section(section, shares, values, given)

    def values(self, number: int, counted: int, of_md: Values, *sides: snapshot.Vector) -> Values:
        """md says nothing of a box that cannot change."""
        run, (origin, lengths) = self._plan.runs[number], sides
        timestep = run.first + counted - self._counted[number]
        return {
            "origin": dict(zip("xyz", origin, strict=True)),
            "lengths": dict(zip("xyz", lengths, strict=True)),
            "volume": math.prod(lengths),
            "dt": run.dt,
            **of_md,
            "timestep": timestep,
            "elapsed": timestep - run.first,
            "time": run.time + (of_md["time"] - self._times[number]),
        }

    def compose(
        self,
        number: int,
        written: list[Piece],
        entries: list[tuple[Values, list[Piece | list[Piece] | Text | Dense | Average | Kept]]],
        failure: Failure | None,
        reserved: list[str],
        ends: dict[int, Values] | None,
        sums: averages.Sums | None,
        warned: int | None,
    ) -> tuple[dict[str, Any], dict[int, Values], averages.Sums, int | None]:
        run, pieces, known, sums = self._plan.runs[number], [*written], {**(ends or {})}, sums or {}

        for values, due in entries:
            if values["timestep"] == run.first:
                sums = averages.begun(sums, run)
            kept: dict[str, Any] = {}
            for each in (*due, None):
                last = {**values, "averaged": averages.results(sums), "kept": kept}
                known |= {number: last} if number in self._kept else {}
                if isinstance(each, Average):
                    sums, lines = averages.sample(sums, each, last, known)
                    pieces += lines
                elif isinstance(each, Kept):
                    kept[each.name] = formulas.evaluate(each.formula, last, known)
                elif isinstance(each, Text):
                    text = self._filled(each.text, last, known)
                    pieces.append(Piece(each.file, text, each.continues))
                elif isinstance(each, Dense):
                    if values[snapshot.DENSE] and warned != number:
                        pieces, warned = [*pieces, Piece(each.file, each.text, True)], number
                elif each:
                    pieces += each if isinstance(each, list) else [each]
        if failure:
            return self._of_failure(number, failure, pieces), known, sums, warned
        columns = {
            name: formulas.evaluate(each, last, known)
            for name, each in run.columns.items()
            if last["timestep"] == run.last or averages.are_current(each, run, last["timestep"])
        }
        files = outputs.values_of(pieces, self._plan.paths, reserved)
        clock = {name: last[name] for name in ("timestep", "time", "atoms")}
        return clock | columns | files, known, sums, warned

    def _of_failure(self, number: int, failure: Failure, pieces: list[Piece]) -> dict[str, Any]:
        """What a failed step publishes. Its log ends with the error, as LAMMPS's would."""
        run, message = self._plan.runs[number], failure.message
        if run.heading is not None and isinstance(log := run.periodic[run.heading].output, Text):
            pieces = [*pieces, Piece(log.file, f"ERROR: {message}\n".encode(), True)]
        files = outputs.values_of(pieces, self._plan.paths)
        return {
            "timestep": run.first + failure.timestep - self._counted[number],
            failures.FAILED: message,
            failures.RUN_FAILED: failures.sum_up([message]),
            **failures.marked(files),
        }

    def _place(self, step: int) -> tuple[int, PlannedRun, int, int]:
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
        plan, room = self._plan, ROOM_BYTES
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
            held = plan.written_bytes * (run is plan.runs[0])
            held += sum(n * e.row_bytes * atoms for e, n in frames if isinstance(e, Handover))
            size = held + sum(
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
            if held > room:
                raise Obstacle.at(
                    run.line, f"one core might write {held:,} bytes in a step, and may {room:,}"
                )


def constants(plan: Plan, system: System, groups: tuple[str, ...]) -> Constants:
    return Constants(
        system.masses, system.units, system.boundary, groups, system.clearance, plan.is_triclinic
    )


def _loss(system: System, found: Box, stray: float | None) -> str:
    """Says so if an atom is further beyond an `f` face than LAMMPS lets it `stray`."""
    for at in (at for at, face in enumerate(system.boundary) if face == "f"):
        low, high = system.origin[at], system.origin[at] + system.lengths[at]
        if stray is not None and (found.low[at] < low - stray or found.high[at] > high + stray):
            return (
                f"an atom has left the box through an `f` face along {'xyz'[at]}. "
                "LAMMPS stops there too, with `Lost atoms`"
            )
    return ""


@lockstep.task
def _with_dense(values: Values, count: Any) -> Values:
    return {**values, snapshot.DENSE: int(count[0])}


@lockstep.task
def _pick(values: Mapping[int, Values], timestep: int) -> Values:
    return values[timestep]
