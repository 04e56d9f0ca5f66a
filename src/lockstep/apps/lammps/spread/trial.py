"""LAMMPS's half of the check of a translation: the first timesteps of each run.

Of a system that is large or costly it takes a part, with atoms of every combination of groups.
"""

import re
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from lockstep.apps.lammps.driver import interpreter
from lockstep.apps.lammps.driver.interpreter import Interpreter
from lockstep.apps.lammps.image import Instance
from lockstep.apps.lammps.spread import fixes, start
from lockstep.apps.lammps.spread.checks import Probe, Shot, Tables, Watched, dollars
from lockstep.apps.lammps.spread.plan import (
    Average,
    Data,
    Dense,
    Kept,
    Obstacle,
    Output,
    Periodic,
    PlannedRun,
    Start,
    Text,
)
from lockstep.apps.lammps.spread.translator import Translator
from lockstep.apps.lammps.spread.vocabulary import TIMINGS, WHOLE_NUMBERS
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.text.script import Line, unquoted

_TIMESTEPS, _FULL_RUNS = 5, 10  # Later runs get one timestep, or chaos would begin to show.
_TIMESTEP_S, _ATOMS = 0.1, (400, 40_000)
_PARTS_MAX = 24
_REST, _DATA = "lockstep_rest", "lockstep.data"
_SHORT_TABLE = "lockstep.eam"
_ENERGY, _ROWS, _LOG = "lockstep_energy", "lockstep.rows.", "lockstep.log"
_EVERY_DIGIT = "thermo_modify format none format float %.17g"
_THERMO = re.compile(r"^Per MPI rank memory.*?\n(.*?)^Loop time", re.DOTALL | re.MULTILINE)
_WARNING = re.compile(r"^WARNING: (?:.*\n)*?.*\(\S+:\d+\)\n", re.MULTILINE)
_HEAD = re.compile(r"([^\n]*?), timestep = .*? zlo zhi\n(.*?)Atoms # atomic\n", re.DOTALL)
_OF_THE_ANALYSIS = re.compile(
    r"(.*\.)?(frame|dump|shown|colour_range|bonds_not_drawn)|rdf_r|partial_rdf|"
    r"\w+_not_measured|neighbour_distance|reference_timestep|atoms_without_\w+|"
    r"mean_(coordination|\w+_strain)|clusters|cluster_sizes|largest_cluster|structures|templates|"
    r"grains|(grain|dislocation)_\w+|surface_area|solid_volume|porosity|vacancies|interstitials"
)
_TABLE = "Per MPI rank memory allocation (min/avg/max) = 0 | 0 | 0 Mbytes\n"


class Expected(NamedTuple):
    source: Probe | Shot
    rows: NDArray[np.float64]
    is_periodic: bool  # A row for each timestep. Otherwise it is of the run's end.


class Outcome(NamedTuple):
    """Of a shortened run. Atoms are in the order of their ids."""

    run: PlannedRun
    expected: list[Expected]
    positions: NDArray[np.float64]
    velocities: NDArray[np.float64]


class Trial(NamedTuple):
    start: Start
    outcomes: list[Outcome]
    clearance: tuple[float, float, float]


def perform(
    translator: Translator, groups: list[str], members: start.Members, target: Path
) -> Trial:
    """Also completes the translator's runs with what only a running LAMMPS tells."""
    instance, (image, cursor) = translator.instance, translator.saved
    # These also have the groups that are made later, from the atoms' first places.
    masks = atoms.read(instance.lammps, "mask")[np.argsort(atoms.read(instance.lammps, "id"))]
    instance.load(image)
    player, lammps = Interpreter(instance, cursor, ()), instance.lammps
    player.stand_ins = translator.stand_ins
    size = int(np.clip(_TIMESTEP_S / translator.atom_s, *_ATOMS))
    if lammps.get_natoms() > size:
        members = _cut(lammps, size, members, members[1] << 32 | masks)
    begun = start.write(lammps, translator.defined.boundary, groups, members, [], target)
    outcomes: list[Outcome] = []
    for entry in translator.script:
        if isinstance(entry, Watched):
            most = _TIMESTEPS if len(outcomes) < _FULL_RUNS else 1
            earlier = [each.run for each in outcomes]
            outcomes.append(_run(player, entry, min(most, entry.run.last - entry.run.first)))
            if any("adaptive_dt" in each.stage for each in earlier):
                outcomes[-1].run.time = earlier[-1].time + earlier[-1].duration
            box, highest = atoms.read_box(lammps), atoms.read(lammps, "x").max(axis=0)
            x, y, z = (np.add(box.origin, box.lengths) - highest).tolist()
        elif isinstance(entry, Probe):
            rows = np.array([lammps.expand(dollars(entry.formulas)).split()], float)
            outcomes[-1].expected.append(Expected(entry, rows, False))
        elif isinstance(entry, Shot):
            outcomes[-1].expected.append(_dumped(player, entry))
        elif isinstance(entry, Tables):
            _copy_tables(player, *entry)
        elif isinstance(entry, Line):
            player.interpret(entry)
        elif entry[0] != "unfix" or lammps.has_id("fix", unquoted(entry[1])):
            player.execute(entry)
    return Trial(begun, outcomes, (x, y, z))


def warn_of_densities(instance: Instance, runs: list[PlannedRun]) -> None:
    """The trial is too short to meet them, so md looks at each thermo line. Ends the instance."""
    interpreter.start(instance, {}, has_omp=False)
    Path(_SHORT_TABLE).write_text("short\n1 1 1 FCC\n5 0.01 5 0.5 2\n" + "1 1 1 1 1\n" * 3)
    box = ["lattice sc 1", "region box block 0 2 0 2 0 2", "create_box 1 box", "create_atoms 1 box"]
    eam = ["pair_style eam", f"pair_coeff 1 1 {_SHORT_TABLE}", "fix 1 all nve"]
    instance.lammps.commands_list([*box, *eam, f"log {_LOG}", "run 0", "log none"])
    found = _WARNING.findall(Path(_LOG).read_text(errors="replace"))
    text = next((each.encode() for each in found if "rhomax" in each), b"")
    for run in runs if text else ():
        if run.heading is None:
            continue
        heading, row = run.periodic[run.heading : run.heading + 2]
        assert isinstance(heading.output, Text)
        file, (head, mark, titles) = (
            heading.output.file,
            heading.output.text.partition(_TABLE.encode()),
        )
        if run is runs[0] and b"rhomax" in head:
            continue
        # Later runs of the trial begin with other atoms than the true ones.
        head = b"".join(each for each in head.splitlines(True) if b"rhomax" not in each)
        run.periodic[run.heading : run.heading + 1] = [
            Periodic(0, True, Text(file, head)),
            msgspec.structs.replace(row, output=Dense(file, text)),
            Periodic(0, True, Text(file, mark + titles)),
        ]


def _cut(lammps: Any, size: int, members: start.Members, kinds: NDArray[Any]) -> start.Members:
    ids, box = atoms.read(lammps, "id"), atoms.read_box(lammps)
    positions, is_kept = lammps.numpy.extract_atom("x")[: len(ids)], np.zeros(len(ids), bool)
    centres = members[0, np.unique(kinds, return_index=True)[1][:_PARTS_MAX]]
    for centre in positions[np.isin(ids, centres)]:
        distances = np.zeros(len(ids))
        for axis, length in enumerate(box.lengths):
            along = np.abs(positions[:, axis] - centre[axis])
            along = np.minimum(along, np.abs(length - along)) if box.periodic[axis] else along
            np.maximum(distances, along, out=distances)
        is_kept[np.argpartition(distances, share := size // len(centres))[:share]] = True
    lammps.command(f"group {_REST} empty")
    bit = 1 << lammps.available_ids("group").index(_REST)
    lammps.numpy.extract_atom("mask")[: len(ids)][~is_kept] |= bit
    lammps.commands_list([f"delete_atoms group {_REST} compress no", f"group {_REST} delete"])
    return members[:, np.searchsorted(members[0], np.sort(ids[is_kept]))]


def _run(player: Interpreter, watched: Watched, timesteps: int) -> Outcome:
    lammps, first, run = player.lammps, player.instance.timestep, watched.run
    time, stop = lammps.extract_global("atime"), first + run.last - run.first
    lammps.commands_list(watched.hastened)
    energy = Probe(run.line, {"c_thermo_pe": "potential_energy"})
    averages = [Average(e.name, e.formulas) for e in run.outputs if isinstance(e, Average)]
    for name, words in watched.sampled.items():
        lammps.command(f"fix {name} all ave/time 1 1 1 {' '.join(words)}")
        for at in range(len(words)):
            word = f"f_{name}[{at + 1}]" if len(words) > 1 else f"f_{name}"
            energy.formulas[word] = f"averaged.{name}.{at}"
    printed = {name: each for name, each in watched.printed.items() if each.formulas}
    for name, probe in (printed := printed | {_ENERGY: energy}).items():
        # A fix that is defined again keeps its place among the others.
        lammps.command(
            f'fix {name} all print 1 "{dollars(probe.formulas)}" screen no file {_ROWS}{name}'
        )
    for name in lammps.available_ids("dump"):
        lammps.command(f"dump_modify {name} delay {stop + 1}")
    lammps.commands_list([f"log {_LOG}", "thermo 1", _EVERY_DIGIT])
    lammps.command("neigh_modify every 1 delay 0 check no")
    atoms.ask_for_energies(lammps, first + timesteps)
    with player.stand_ins.running():
        lammps.commands_list([f"run {timesteps} start {first} stop {stop} post no", "log none"])
    lammps.command(f"unfix {_ENERGY}")

    stage, order = fixes.shortened(run.stage, timesteps), np.argsort(atoms.read(lammps, "id"))
    changes = {"first": first, "last": first + timesteps, "time": time, "stage": stage}
    changes |= {"periodic": [Periodic(1, True, each) for each in averages]}
    after: list[Output] = [each for each in run.after if isinstance(each, Kept)]
    changes |= {"after": after, "stray": None}
    short = msgspec.structs.replace(run, columns={}, fresh=[*watched.sampled], **changes)
    positions, velocities = (atoms.read(lammps, name)[order] for name in "xv")
    outcome = Outcome(short, [], positions, velocities)
    log = Path(_LOG).read_text(errors="replace")
    table = _THERMO.findall(log)[0].splitlines()
    rows = np.loadtxt([row for row in table if "WARNING" not in row][1:], ndmin=2)
    if rows.shape[1] != len(watched.words):
        raise Obstacle.at(run.line, "md does not know LAMMPS's thermo columns")
    columns = {word: each for word, each in run.columns.items() if word not in TIMINGS}
    is_kept = [*map(watched.words.index, columns)]
    outcome.expected.append(Expected(Probe(run.line, columns), rows[:, is_kept], True))
    for name, probe in printed.items():
        outcome.expected.append(Expected(probe, np.loadtxt(f"{_ROWS}{name}", ndmin=2), True))
    outcome.expected.extend(_dumped(player, each) for each in watched.dumps)
    _name_columns(player, run, watched.words, _WARNING.findall(log.partition("Per MPI rank")[0]))
    return outcome


def _dumped(player: Interpreter, shot: Shot) -> Expected:
    """Only the columns and thresholds that say more than the positions and velocities do."""
    pairs = [*zip(shot.frame.headings, shot.frame.columns, strict=True), *shot.thresholds.items()]
    columns = {"id": "atom.id"} | {word: each for word, each in pairs if re.match("[fc]|v_", word)}
    frame = msgspec.structs.replace(
        shot.frame,
        style="custom",
        where=None,
        headings=[*columns],
        columns=[*columns.values()],
        row=" ".join(["%.17g"] * len(columns)) + "\n",
    )
    dump = f"write_dump {frame.group} custom {_ROWS} {' '.join(columns)}"
    player.lammps.command(f"{dump} modify sort id format float %.17g")
    numbers = np.array(Path(_ROWS).read_text().split("\n", 9)[9].split(), float)
    return Expected(Shot(shot.line, frame, {}), numbers.reshape(-1, len(columns)), False)


def _name_columns(
    player: Interpreter, run: PlannedRun, words: list[str], warnings: list[str]
) -> None:
    found, formulas = player.lammps.last_thermo(), [*run.columns.values()]
    if len(found) != len(formulas):
        raise Obstacle.at(run.line, "md does not know LAMMPS's thermo columns")
    names = player.cursor.columns.headings([*found])
    published = player.cursor.columns.published([*found])
    if taken := next(filter(_OF_THE_ANALYSIS.fullmatch, published), None):
        raise Obstacle.at(run.line, f"md cannot tell the column {taken} from a measurement")
    if run.heading is not None:
        titles = dict(zip(run.columns, names.values(), strict=True))
        heading = "".join(f"{titles[w]:^{11 if w in WHOLE_NUMBERS else 14}} " for w in words)
        output = run.periodic[run.heading].output
        assert isinstance(output, Text)
        output.text = f"run {run.last - run.first}\n{''.join(warnings)}{_TABLE}{heading}\n".encode()
    run.columns = {name: formulas[[*found].index(own)] for name, own in published.items()}


def _copy_tables(player: Interpreter, data: Data, warnings: list[Text]) -> None:
    player.lammps.command(f"log {_LOG}")
    player.execute(["write_data", _DATA, *data.keywords])
    player.lammps.command("log none")
    for each in warnings:
        each.text = "".join(_WARNING.findall(Path(_LOG).read_text(errors="replace"))).encode()
    found = _HEAD.match(Path(_DATA).read_text(errors="replace"))
    if not found:
        raise Obstacle(f"md cannot write {data.file} as LAMMPS does")
    data.title, data.tables = found.groups()
