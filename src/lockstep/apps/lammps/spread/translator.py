"""Goes through a script, has LAMMPS do its set-up, and turns each `run` into a stage of `md`.

Only what is listed here is translated. Anything else is an `Obstacle`. After the first run LAMMPS
still follows the script, for its variables and loops, but its atoms no longer move.
"""

import copy
import re
from collections.abc import Iterable

from lockstep import ProgramError
from lockstep.apps.atoms.prism import is_tilt
from lockstep.apps.lammps.driver import edits
from lockstep.apps.lammps.driver.interpreter import Cursor, Interpreter, RunCommand, blamed_on
from lockstep.apps.lammps.image import Image, Instance, Piece, installed_plugins
from lockstep.apps.lammps.spread import (
    averages,
    extending,
    fixes,
    formulas,
    gap,
    interplay,
    plan,
    reports,
    timings,
)
from lockstep.apps.lammps.spread.checks import Entry, Probe, Watched
from lockstep.apps.lammps.spread.definitions import Definitions
from lockstep.apps.lammps.spread.faces import Faces
from lockstep.apps.lammps.spread.fixes import Unfit
from lockstep.apps.lammps.spread.formulas import Unknown
from lockstep.apps.lammps.spread.plan import Obstacle, Periodic, Text
from lockstep.apps.lammps.spread.potential import LearnedStandIns
from lockstep.apps.lammps.start import miniature
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.text import commands, mistakes
from lockstep.apps.lammps.text.script import Line, unquoted
from lockstep.apps.lammps.vectorised.bindings import Catalogue
from lockstep.apps.lammps.vectorised.making import Maker

ATOMS_MIN = 2_000
COSTLY = (250, 0.02)
"""Fewer atoms gain from more cores too, if they are so many and a timestep takes so long."""

_RUNS_MAX = 200
_SET_UPS_MAX = 50
_COMMANDS_MAX = 100_000
_ITERATIONS_USUAL, _MINIMIZE_S_MAX = 100, 60

_ANY_TIME = {
    *("variable", "next", "print", "log", "echo", "info", "lattice", "region", "timer"),
    *("fix", "unfix", "fix_modify", "compute", "uncompute", "dump", "undump", "dump_modify"),
    *("thermo", "thermo_style", "thermo_modify", "timestep", "reset_timestep"),
    *("neighbor", "neigh_modify", "comm_style", "comm_modify", "balance", "min_style"),
    *("min_modify", "run_style"),
    *gap.CHANGING,
    *gap.WRITING,
}
_SET_UP = {
    *("clear", "units", "dimension", "boundary", "atom_style", "atom_modify", "newton", "mass"),
    *("processors", "create_box", "create_atoms", "read_data", "read_dump", "read_restart"),
    *("replicate", "delete_atoms", "change_box", "reset_atoms", "labelmap"),
    *("pair_style", "pair_coeff", "pair_modify", "pair_write"),
    *("set", "displace_atoms", "minimize", "run", "write_restart", "write_coeff"),
}
_ATOM_STYLES = ("atomic", "charge", "bond", "angle", "molecular", "full")
_MISSING_PAIRS = "under `neigh_modify every` or `delay`, LAMMPS may miss pairs that md would find"


class Translator(miniature.Miniature):
    """`script` has what LAMMPS must do from the first run on, for the trial.

    One that `scouts` looks for obstacles cheaply: it minimises nothing, and builds no large system.
    """

    def __init__(self, instance: Instance, scouts: bool) -> None:
        super().__init__(instance, (), miniature.WHOLE_MAX if scouts else None)
        self.runs: list[plan.PlannedRun] = []
        self.script: list[Entry] = []
        self.defined, self.has_minimised = Definitions(instance), False
        self.pieces: list[Piece] = []  # What the set-up wrote.
        self.saved: tuple[Image, Cursor]  # At the first run.
        self._scouts, self._line, self._commands = scouts, Line("", 0, ""), 0
        self._plain = Interpreter(instance, self.cursor, ())
        self._gap = self._new_gap()
        self.stand_ins = LearnedStandIns(instance, Maker(instance, Catalogue()))
        self._sequels, self._ends = set[Line](), set[Line]()

    def _new_gap(self) -> gap.Gap:
        return gap.Gap(self._plain, self.defined, self.runs, self.script)

    @property
    def results(self) -> list[plan.Formula]:
        return [*self.defined.vocabulary.results.values()]

    def translate(self, script: str, editions: extending.Editions | None = None) -> None:
        if editions and (editions.parts[1:] or editions.count < len(self.read(script))):
            lines, self._sequels = extending.script_of(editions, self.read(script))
            self.cursor.past.edition = {script: lines}
        self.include(script)
        while run := self.advance():
            self._line = run.line
            self._add_run(run)
            self.instance.skip_run(run.last)
            self.defined.groups.note_motion()
            self.cursor.run = None
            self._gap = self._new_gap()
        if not self.runs:
            raise Obstacle("it runs no timesteps")
        if line := self._gap.changed_by:
            raise Obstacle.at(line, "md's last step would not show what this does")
        self._gap.close()
        if self._gap.is_added:
            raise Obstacle("what is added needs a `run`. `lockstep export` writes the last atoms")
        if self.is_thinned:  # Or only the trial would find that a coefficient is missing.
            self._line = self.first_line
            with blamed_on(self._line):
                super().execute(["run", "0", "post", "no"])

    def may_be_for_want_of_atoms(self, error: Exception) -> bool:
        """Of an error that has ended `translate`."""
        if not self.is_thinned or self.is_too_thin:
            return self.is_thinned
        if isinstance(error, Obstacle) or isinstance(error.__context__, ProgramError):
            return False
        return not (mistakes.is_blind(self._line.code) or mistakes.is_in_the_text(str(error)))

    def interpret(self, line: Line) -> None:
        if line.text == extending.END:
            if line not in self._ends and self.runs:
                self._gap.end_edition()
            self._ends.add(line)
            return
        self._line = self._gap.line = line
        self._commands += 1
        try:
            if self._commands > _COMMANDS_MAX or self.defined.set_ups > _SET_UPS_MAX:
                raise Unfit("the script loops too often")
            if re.match(
                r"(suffix|package|quit\s+\S)\b|shell\b(?!\s+mkdir)|run\b.*\bevery\b", line.code
            ):
                raise Unfit("md has no equivalent of this command")
            if not (self.runs and self._gap.takes_results(line)):
                super().interpret(line)
        except (Unfit, Unknown) as error:
            raise _obstacle(line, error) from None

    def check(self, words: list[str]) -> None:
        try:
            super().check(words)
        except ProgramError:
            if installed_plugins() and not commands.is_known(words, self.lammps):
                raise Unfit("md has no styles of plugins") from None
            raise

    def execute(self, words: list[str]) -> None:
        plain = [unquoted(word) for word in words]
        if plain[0] not in _ANY_TIME and (self.runs or plain[0] not in _SET_UP):
            when = " after a run" * (plain[0] in _SET_UP)
            raise Unfit(f"md has no equivalent of this command{when}")
        if not self.runs:
            if plain[0] == "minimize":
                self._before_minimize(reports.period(plain[3]))
            is_tried = plain[0] == "minimize" and self._scouts
            first = self.instance.timestep
            super().execute([*words[:3], "0", "0"] if is_tried else words)
            if plain[0] == "minimize":
                self.defined.note_set_up(first, self.instance.timestep - first < int(plain[3]))
        elif plain[0] in gap.WRITING:
            self._gap.write(plain)
        elif plain[0] in gap.CHANGING:
            self._gap.change(words, plain)
        else:
            super().execute(words)
            self.script.append(words)
        self.defined.note(self._line, plain)

    def _before_minimize(self, iterations: int) -> None:
        self.has_minimised, potential = True, self.defined.potential
        atom_s = potential.atom_s(self.instance.files.find) if potential else 0
        if min(iterations, _ITERATIONS_USUAL) * self.atoms * atom_s > _MINIMIZE_S_MAX:
            raise Unfit("for md it would take one core too long")

    def _add_run(self, run: RunCommand) -> None:
        lammps, vocabulary, dt = (
            self.lammps,
            self.defined.vocabulary,
            self.lammps.extract_global("dt"),
        )
        if self.runs:
            self._gap.close()
        else:
            self._begin_dynamics()
        if run.line in self._sequels and (ramps := edits.ramps_of(self.cursor.past)):
            why = f"{ramps[0]} may depend on this run's length. Add a further run instead"
            raise Obstacle(why)
        if len(self.runs) == _RUNS_MAX:
            raise Obstacle.at(run.line, f"md takes at most {_RUNS_MAX} runs")
        if keyword := next((key for key in run.options if key != "post"), None):
            raise Obstacle.at(run.line, f"md has no equivalent of the keyword {keyword}")
        if self.defined.lists["every"] != "1" or self.defined.lists["delay"] not in ("0", "1"):
            raise Obstacle.at(run.line, _MISSING_PAIRS)
        vocabulary.begin_run()
        active, timesteps = [*self.defined.fixes.values()], run.last - run.first
        stage = fixes.stage_of(active, timesteps * dt)
        if not self.is_thinned:  # It asks which atoms are in which groups.
            interplay.check(active, stage, self.defined.groups, self.defined.boundary)
        stage |= self._gap.opening | {"timesteps": timesteps, "dt": dt}
        vocabulary.faces.begin_run(stage, self.defined.lists)
        if "adaptive_dt" in stage:
            vocabulary.knows_time = vocabulary.knows_dt = False
        elif not vocabulary.knows_dt:
            raise Obstacle.at(run.line, "md needs a `timestep` command after `fix dt/reset`")
        for fix in active:
            if self.defined.has_restarted and fix.style in ("nvt", "npt", "nph", "move"):
                raise Obstacle.at(fix.line, "md cannot take its state from a restart file")
        box_changes = "barostat" in stage or "deform" in stage or "s" in self.defined.boundary
        vocabulary.has_fixed_box &= not box_changes
        per_atom, lacking = vocabulary.arrays()
        made = plan.PlannedRun(
            line=str(run.line),
            first=run.first,
            last=run.last,
            time=lammps.extract_global("atime"),
            dt=dt,
            stage=stage,
            stray=vocabulary.faces.stray,
            reductions=vocabulary.reductions,
            per_atom=per_atom,
            lacking=lacking,
            periodic=[Periodic(0, True, each) for each in self._gap.written if self._gap.is_added],
            fixes={
                fix.group: name
                for name, fix in self.defined.fixes.items()
                if fix.style in ("nvt", *fixes.BAROSTATS)
            },
        )
        shows_volume = box_changes or any(fix.style == "balance" for fix in active)
        self.script.append(self._add_reports(made, shows_volume))
        self.runs.append(made)
        for name in (name for name, fix in self.defined.fixes.items() if fix.began is None):
            self.defined.fixes[name] = self.defined.fixes[name]._replace(began=run.first)

    def _add_reports(self, run: plan.PlannedRun, box_changes: bool) -> Watched:
        vocabulary, thermo, log, line = (
            self.defined.vocabulary,
            self.defined.thermo,
            self.defined.log,
            self._line,
        )
        watched = Watched(run, {}, [], [], {}, [])
        uses: list[tuple[Line, Iterable[plan.Formula], int]] = []  # With a timestep or a period.
        try:
            for name, fix in self.defined.fixes.items():
                watched.hastened.extend(fixes.hastened(name, fix))
                if fix.style == "print":
                    line = fix.line
                    written, found = reports.printed(
                        fix, vocabulary, self.defined.marks, log, run.first
                    )
                    run.periodic += written
                    watched.printed[name] = Probe(line, found)
                    uses.append((line, found.values(), int(fix.arguments[0])))
                elif fix.style == "ave/time":
                    line, began = fix.line, run.first if fix.began is None else fix.began
                    run.periodic.append(samples := reports.averaged(name, fix, vocabulary, began))
                    samples.at_first = fix.began is None and samples.since == run.first
                    run.fresh += [name] * (fix.began is None)
                    watched.sampled[name] = vocabulary.sampled(fix.arguments)
                    inputs = map(vocabulary.parse, watched.sampled[name])
                    uses.append((line, inputs, int(fix.arguments[0])))
                elif re.search(
                    fixes.AT_END_OF_STEP.get(fix.style, "$."), " ".join(_taken(watched))
                ):
                    raise Unfit(f"md takes these values after `fix {fix.style}`: swap the lines")
            for dump in self.defined.dumps.values():
                line = dump.line
                watched.dumps.append(dump.shot(vocabulary))
                run.periodic += dump.periodic(watched.dumps[-1].frame, run.first, run.last)
            line, every = self.defined.thermo_every[0], reports.period(self.defined.thermo_every[1])
            for modifier in thermo.modifiers:
                line = modifier[0]
                thermo.check(modifier[1], may_lose="f" in self.defined.boundary)
            line = thermo.line if thermo.line.number else self._line
            words = thermo.columns(vocabulary, box_changes)
            watched.words.extend(words)
            run.columns = {word: reports.column_of(word, vocabulary) for word in words}
            row = thermo.row(words, run.columns, self.defined.marks) + b"\n"
        except (Unfit, Unknown) as error:
            raise _obstacle(line, error) from None
        # At a run's ends LAMMPS prints a fix's own column as it is, but evaluates no variable.
        variables = [each for word, each in run.columns.items() if not word.startswith("f_")]
        uses += [(line, run.columns.values(), every)]
        uses += [(line, variables, run.first), (line, variables, run.last)]
        for line, wanted, timestep in uses:
            if not all(averages.are_current(each, run, timestep) for each in wanted):
                raise Obstacle.at(line, "it takes an average within its period")
        if log:
            atoms_mark, timesteps = self.defined.marks.add("atoms", "%d"), run.last - run.first
            end = f"Loop time of 0 on 1 procs for {timesteps} steps with {atoms_mark} atoms\n\n"
            run.heading = len(run.periodic)
            run.periodic.append(Periodic(0, True, Text(log, b"")))  # The trial names the columns.
            run.periodic.append(Periodic(every, True, Text(log, row), at_last=True))
            run.after.append(Text(log, end.encode()))
        return watched

    def _begin_dynamics(self) -> None:
        lammps, line = self.lammps, self._line
        self.first_line, self.pieces = line, timings.zeroed(self.instance.files)
        with blamed_on(line):
            obstacle = atoms.obstacle_to_analysis(lammps)
        if not obstacle and lammps.extract_setting("dimension") != 3:
            obstacle = "the system has two dimensions"
        if not obstacle and lammps.extract_setting("rmass_flag"):
            obstacle = "md has a mass for each type, and not for each atom"
        box = atoms.read_box(lammps)
        if not obstacle and is_tilt(box.tilts, box.lengths):
            obstacle = "the box is tilted"
        for name, allowed in (("units", ("lj", "metal")), ("atom_style", _ATOM_STYLES)):
            if (found := lammps.extract_global(name)) not in allowed:
                obstacle = obstacle or f"md has no {name} {found}"
        if any(lammps.extract_global(f"n{k}s") for k in ("bond", "angle", "dihedral", "improper")):
            obstacle = obstacle or "md has no bonds"
        for name in ("q", "molecule"):
            if lammps.extract_setting(f"{name}_flag") and atoms.read(lammps, name).any():
                obstacle = obstacle or "md keeps no charges or molecules"
        if all(atoms.read_box(lammps).periodic):
            self.defined.boundary = "ppp"
        if not re.fullmatch("[pfs]{3}", self.defined.boundary):
            obstacle = obstacle or "md has the boundaries p, f and s, the same on opposite faces"
        if obstacle or self.defined.potential is None:
            raise Obstacle.at(line, obstacle or "the script has no `pair_style` command")
        self.defined.potential.check()
        count, (least, timestep_s) = self.atoms, COSTLY
        self.atom_s = self.defined.potential.atom_s(self.instance.files.find)
        is_costly = count >= least and count * self.atom_s >= timestep_s
        if count < ATOMS_MIN and not is_costly:
            raise Obstacle.at(line, f"{count:,} atoms are too few to gain from more nodes")
        self.saved = self.instance.save(list), copy.deepcopy(self.cursor)
        box, boundary = atoms.read_box(lammps), self.defined.boundary
        self.defined.vocabulary.faces = Faces(box, boundary, count, lammps.extract_global("units"))


def _taken(watched: Watched) -> set[str]:
    """The values that the fixes so far print or average."""
    wanted = [f for probe in watched.printed.values() for f in probe.formulas.values()]
    wanted += [f for e in watched.run.outputs if isinstance(e, plan.Average) for f in e.formulas]
    names, reductions = formulas.names_in(*wanted), enumerate(watched.run.reductions)
    return names | formulas.names_in(
        *(e.formula for at, e in reductions if f"reduced.{at}" in names)
    )


def _obstacle(line: Line, error: Exception) -> Obstacle:
    return Obstacle.at(
        line, f"md does not compute {error}" if type(error) is Unknown else str(error)
    )
