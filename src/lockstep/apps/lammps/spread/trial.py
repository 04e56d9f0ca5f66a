"""LAMMPS's half of the check of a translation: the first timesteps of each run.

The trial leaves out random thermostats, whose streams are not md's. Of a system that is large or
costly it takes a part, with atoms of every combination of groups.
"""

import re
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from lockstep.apps.lammps import atoms
from lockstep.apps.lammps.interpreter import Interpreter
from lockstep.apps.lammps.script import unquoted
from lockstep.apps.lammps.spread import fixes, start
from lockstep.apps.lammps.spread.plan import Data, Obstacle, Run, Start, Text
from lockstep.apps.lammps.spread.translator import Translator
from lockstep.apps.lammps.spread.vocabulary import WHOLE_NUMBERS

_TIMESTEPS, _FULL_RUNS = 5, 10  # Later runs get one timestep, or chaos would begin to show.
_TIMESTEP_S, _ATOMS = 0.1, (400, 40_000)
_PARTS_MAX = 24
_REST, _DATA = "lockstep_rest", "lockstep.data"
_HEAD = re.compile(r"([^\n]*?), timestep = .*? zlo zhi\n(.*?)Atoms # atomic\n", re.DOTALL)
_TABLE = "Per MPI rank memory allocation (min/avg/max) = 0 | 0 | 0 Mbytes\n"


class Outcome(NamedTuple):
    """Of a shortened run. Atoms are in the order of their ids."""

    run: Run
    columns: dict[str, float]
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
    instance.load(image)
    player, lammps = Interpreter(instance, cursor, ()), instance.lammps
    size = int(np.clip(_TIMESTEP_S / translator.atom_s, *_ATOMS))
    if lammps.get_natoms() > size:
        members = _cut(lammps, size, members)
    begun = start.write(lammps, translator.boundary, groups, members, [], target)
    outcomes: list[Outcome] = []
    for entry in translator.script:
        if isinstance(entry, Run):
            most = _TIMESTEPS if len(outcomes) < _FULL_RUNS else 1
            earlier = [each.run for each in outcomes]
            outcomes.append(_run(player, entry, min(most, entry.last - entry.first)))
            if any("adaptive_dt" in each.stage for each in earlier):
                outcomes[-1].run.time = earlier[-1].time + earlier[-1].duration
        elif isinstance(entry, Data):
            _copy_tables(player, entry)
        elif entry[0] != "unfix" or lammps.has_id("fix", unquoted(entry[1])):
            player.execute(entry)
    box, highest = atoms.read_box(lammps), atoms.read(lammps, "x").max(axis=0)
    x, y, z = (np.add(box.origin, box.lengths) - highest).tolist()
    return Trial(begun, outcomes, (x, y, z))


def _cut(lammps: Any, size: int, members: start.Members) -> start.Members:
    ids, box = atoms.read(lammps, "id"), atoms.read_box(lammps)
    positions, is_kept = lammps.numpy.extract_atom("x")[: len(ids)], np.zeros(len(ids), bool)
    centres = members[0, np.unique(members[1], return_index=True)[1][:_PARTS_MAX]]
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


def _run(player: Interpreter, run: Run, timesteps: int) -> Outcome:
    lammps, first = player.lammps, player.instance.timestep
    time, stop = lammps.get_thermo("time"), first + run.last - run.first
    lammps.commands_list([f"unfix {name}" for name in run.random if lammps.has_id("fix", name)])
    lammps.command("neigh_modify every 1 delay 0 check no")
    lammps.command(f"run {timesteps} start {first} stop {stop} post no")
    found, columns = lammps.last_thermo(), player.cursor.columns
    if len(found) != len(run.columns):
        raise Obstacle.at(run.line, "md does not know LAMMPS's thermo columns")
    places = columns.values({name: at for at, name in enumerate(found)})
    names = dict(enumerate(found)) | {at: name for name, at in places.items()}
    if run.heading is not None:
        words = zip(run.columns, names.values(), strict=True)
        heading = "".join(f"{name:^{11 if w in WHOLE_NUMBERS else 14}} " for w, name in words)
        output = run.periodic[run.heading].output
        assert isinstance(output, Text)
        output.text = f"run {run.last - run.first}\n{_TABLE}{heading}\n".encode()
    formulas = [*run.columns.values()]
    run.columns = {name: formulas[at] for name, at in places.items()}

    stage, order = fixes.shortened(run.stage, timesteps), np.argsort(atoms.read(lammps, "id"))
    changes = {"first": first, "last": first + timesteps, "time": time, "stage": stage}
    short = msgspec.structs.replace(run, periodic=[], after=[], **changes)
    return Outcome(short, columns.values(found), *(atoms.read(lammps, n)[order] for n in "xv"))


def _copy_tables(player: Interpreter, data: Data) -> None:
    player.execute(["write_data", _DATA, *data.keywords])
    found = _HEAD.match(Path(_DATA).read_text(errors="replace"))
    if not found or " Type Labels" in found[2]:
        raise Obstacle(f"md cannot write {data.file} as LAMMPS does")
    data.title, data.tables = found.groups()
