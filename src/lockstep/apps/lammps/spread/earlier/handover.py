"""Has LAMMPS do what `md` cannot, on all atoms at one timestep. That takes one core.

The new instance is made from commands alone, so any build of LAMMPS will do.
"""

import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

from lockstep import ProgramError
from lockstep.apps.atoms import snapshot
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import interpreter
from lockstep.apps.lammps.image import Instance, Piece
from lockstep.apps.lammps.spread import timings
from lockstep.apps.lammps.spread.earlier import rebuilds
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.per_atom import Blocks, Constants
from lockstep.apps.lammps.spread.plan import Handover
from lockstep.apps.lammps.spread.vocabulary import EVERY_ATOM
from lockstep.apps.lammps.system import atoms
from lockstep.apps.lammps.text.script import Line
from lockstep.apps.md.timestep.pieces import STATE

_CLEARANCE = 1e-4  # LAMMPS keeps an `s` face off the atoms by so much of the box's first length.
_INSIDE = 1e-9  # Of the box's length.
_SCRATCH = "lockstep.frame"
_MOVING = re.compile(r"fix \S+ \S+ (?!setforce|addforce|print)")

Fill = Callable[[str], str]
"""Puts the results of runs into a command."""


def blocks_of(groups: tuple[str, ...]) -> tuple[str, ...]:
    return (*STATE, *[snapshot.GROUPS] * bool(groups))


def write(
    handover: Handover,
    pieces: list[Blocks],
    values: Values,
    fill: Fill,
    given: Constants,
    files: Mapping[str, Path],
    held: rebuilds.Held | None,
) -> list[Piece]:
    """What the commands write."""
    with image.session(files) as instance:
        _perform(instance, handover, pieces, values, fill, given, held)
        written = timings.zeroed(instance.files)
    if handover.appends and values["timestep"] != handover.opens_at:
        return [Piece(each.name, each.data, True) for each in written]
    return written


def change(
    handover: Handover,
    pieces: list[Blocks],
    values: Values,
    given: Constants,
    files: Mapping[str, Path],
    held: rebuilds.Held | None,
) -> dict[str, Any]:
    """The blocks of all atoms after the commands. Those that change atoms use no results."""
    with image.session(files) as instance:
        _perform(instance, handover, pieces, values, _without_results, given, held)
        lammps = instance.lammps
        blocks = atoms.read_atoms(lammps, atoms.read_box(lammps))
        masks, known = atoms.read(lammps, "mask"), [EVERY_ATOM, *lammps.available_ids("group")[1:]]
    if given.groups:
        blocks.append(_with_groups(_joined(pieces), blocks[0], masks, known, given.groups))
    return dict(zip(blocks_of(given.groups), blocks, strict=True))


def _with_groups(
    before: Blocks, ids: Any, masks: Any, known: list[str], groups: tuple[str, ...]
) -> Any:
    """md has some groups before the script makes them, and those stay as they are."""
    found = before.get(snapshot.GROUPS, np.zeros_like(masks))
    found = found[np.searchsorted(before[snapshot.IDS], ids)]
    for at, name in enumerate(groups):
        if name in known:
            found = found & ~(1 << at) | (masks >> known.index(name) & 1) << at
    return found


def _without_results(command: str) -> str:
    return re.sub(r"@lockstep:\d+@", "1", command)


def _perform(
    instance: Instance,
    handover: Handover,
    pieces: list[Blocks],
    values: Values,
    fill: Fill,
    given: Constants,
    held: rebuilds.Held | None,
) -> None:
    interpreter.start(instance, {}, has_omp=False)
    lammps, player = instance.lammps, interpreter.Interpreter(instance, interpreter.Cursor([]), ())
    whole, stretched = _joined(pieces), [*handover.stretches] if values["elapsed"] else []
    sides, behind = _sides(values), int(bool(stretched))
    shares = rebuilds.before_stretching(
        handover.stretches, values["elapsed"], values["dt"], [values["lengths"][a] for a in "xyz"]
    ).tolist()
    for axis in stretched:
        at, centre = "xyz".index(axis), sum(sides[axis]) / 2
        sides[axis] = [centre + (each - centre) * shares[at] for each in sides[axis]]
        whole[snapshot.POSITIONS][:, at] = (
            centre + (whole[snapshot.POSITIONS][:, at] - centre) * shares[at]
        )
    places = _as_held(whole, sides, held) if held and stretched else whole[snapshot.POSITIONS]
    for at, axis in enumerate("xyz"):
        if given.boundary[at] == "s" and given.clearance:
            sides[axis][1] = sides[axis][0] + given.clearance[at] / _CLEARANCE
    corners = " ".join(repr(end) for axis in "xyz" for end in sides[axis])
    timestep, time = values["timestep"] - behind, values["time"] - behind * values["dt"]
    try:
        lammps.commands_list(["log none", f"units {given.units}", *handover.before_box])
        instance.files.remove("log.lammps")
        lammps.command(f"boundary {' '.join(given.boundary)}")
        shape = f"prism {corners} 0 0 0" if given.is_triclinic else f"block {corners}"
        lammps.command(f"region lockstep_box {shape} units box")
        lammps.command(f"create_box {len(given.masses)} lockstep_box")
        lammps.commands_list([f"group {name} empty" for name in handover.groups])
        _create_atoms(lammps, whole, given.groups)
        lammps.command(f"timestep {values['dt']!r}")
        lammps.commands_list([f"reset_timestep {timestep} time {time!r}", *handover.potential])
        lammps.commands_list([f"mass {kind} {m!r}" for kind, m in enumerate(given.masses, 1)])
        definitions = [*map(fill, handover.definitions)]
        if stretched:
            ends = {axis: _sides(values)[axis] for axis in stretched}
            _stretch(lammps, definitions, ends, whole[snapshot.IDS], places)
        else:
            lammps.commands_list(definitions)
            player.execute(["run", "0", "post", "no"])  # Computes need the forces and the tallies.
        if lammps.extract_global("dt") != values["dt"]:  # `fix dt/reset` was not due.
            lammps.command(f"timestep {values['dt']!r}")
        if handover.last_frame:
            _after_frame(instance, *handover.last_frame.split())
        for command in handover.commands:
            player.interpret(Line("", 0, fill(command)))
    except Exception as error:
        if not interpreter.is_from_lammps(error):
            raise
        gist = " ".join(str(error).partition("For more info")[0].split())
        raise ProgramError(f"{handover.line}: at timestep {values['timestep']}: {gist}") from None
    if (count := lammps.get_natoms()) != values["atoms"]:
        raise ProgramError(f"{handover.line}: LAMMPS has lost {values['atoms'] - count} atoms")


def _after_frame(instance: Instance, group: str, *columns: str) -> None:
    """A compute keeps its value between runs, unless a dump that came later has not used it."""
    instance.lammps.clearstep_compute()
    if columns:
        instance.lammps.command(f"write_dump {group} custom {_SCRATCH} {' '.join(columns)}")
        instance.files.remove(_SCRATCH)


def _sides(values: Values) -> dict[str, list[float]]:
    origin, lengths = values["origin"], values["lengths"]
    return {axis: [origin[axis], origin[axis] + lengths[axis]] for axis in "xyz"}


def _as_held(whole: dict[str, Any], sides: dict[str, list[float]], held: rebuilds.Held) -> Any:
    """Where LAMMPS has the atoms. In `whole`, those beyond a face are put just inside it."""
    (low, high), images = np.array([*sides.values()]).T, held[-1]
    laps, positions = whole[snapshot.IMAGES] - images, whole[snapshot.POSITIONS]
    places, margin = positions + laps * (high - low), _INSIDE * (high - low)
    whole[snapshot.POSITIONS] = np.where(laps, places.clip(low + margin, high - margin), positions)
    whole[snapshot.IMAGES] = images
    return places


def _stretch(
    lammps: Any, definitions: list[str], sides: dict[str, list[float]], ids: Any, places: Any
) -> None:
    """Does the end of the last timestep again, since `fix deform` acts after the forces."""
    moving = [each for each in definitions if _MOVING.match(each)]
    lammps.commands_list([each for each in definitions if each not in moving])
    ends = " ".join(f"{axis} final {low!r} {high!r}" for axis, (low, high) in sides.items())
    lammps.command(f"fix lockstep_stretch all deform 1 {ends} units box")
    now = lammps.extract_global("ntimestep")
    atoms.ask_for_energies(lammps, now + 1)
    span = f"start {now} stop {now + 1} post no"
    lammps.commands_list(["neigh_modify once yes", f"run 0 {span}"])
    rows = np.searchsorted(ids, atoms.read(lammps, "id"))
    positions = lammps.numpy.extract_atom("x")[: len(rows)]
    lengths = np.array(atoms.read_box(lammps).lengths)
    # By rounding, the set-up may have wrapped an atom that lies on a face.
    positions[:] = places[rows] + np.rint((positions - places[rows]) / lengths) * lengths
    lammps.commands_list([f"run 1 pre no {span}", "neigh_modify once no"])
    lammps.commands_list(["unfix lockstep_stretch", *moving])


def _joined(pieces: list[Blocks]) -> dict[str, Any]:
    """In the order of the ids."""
    whole = {name: np.concatenate([each[name] for each in pieces]) for name in pieces[0]}
    order = np.argsort(whole[snapshot.IDS])
    return {name: block[order] for name, block in whole.items()}


def _create_atoms(lammps: Any, whole: Blocks, groups: tuple[str, ...]) -> None:
    total, bits = len(whole[snapshot.IDS]), lammps.extract_setting("IMGBITS")
    images = whole[snapshot.IMAGES].astype(np.int64) + (1 << bits - 1) & (1 << bits) - 1
    columns = [*(whole[name] for name in STATE[:4]), (images << bits * np.arange(3)).sum(axis=1)]
    count = lammps.create_atoms(total, *(each.ravel().tolist() for each in columns), True)
    masks, known = lammps.numpy.extract_atom("mask")[:count], lammps.available_ids("group")
    for at, name in enumerate(groups):
        if name in known and count == total and snapshot.GROUPS in whole:
            masks |= (whole[snapshot.GROUPS] >> at & 1) << known.index(name)
