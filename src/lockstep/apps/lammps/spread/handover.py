"""Has LAMMPS do what `md` cannot, on all atoms at one timestep. That takes one core.

The new instance is made from commands alone, so any build of LAMMPS will do.
"""

import re
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import atoms, image, interpreter
from lockstep.apps.lammps.image import Instance, Piece
from lockstep.apps.lammps.script import Line
from lockstep.apps.lammps.spread import timings
from lockstep.apps.lammps.spread.formulas import Values
from lockstep.apps.lammps.spread.per_atom import Blocks, Constants
from lockstep.apps.lammps.spread.plan import Handover
from lockstep.apps.lammps.spread.vocabulary import EVERY_ATOM
from lockstep.apps.md import snapshot
from lockstep.apps.md.simulation import STATE
from lockstep.apps.md.snapshot import System

ATOMS_MAX = 4_000_000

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
) -> list[Piece]:
    """What the commands write."""
    with image.session(files, cores=1) as instance:
        _perform(instance, handover, pieces, values, fill, given)
        written = timings.zeroed(instance.files.take_pieces())
    if handover.appends and values["timestep"] != handover.opens_at:
        return [Piece(each.name, each.data, True) for each in written]
    return written


def change(
    handover: Handover,
    pieces: list[Blocks],
    values: Values,
    given: Constants,
    files: Mapping[str, Path],
    frame: System,
) -> list[list[Any]]:
    """Each partition's blocks after the commands. Those that change atoms use no results."""
    with image.session(files, cores=1) as instance:
        _perform(instance, handover, pieces, values, _without_results, given)
        lammps = instance.lammps
        *blocks, _ = atoms.read_atoms(lammps, atoms.read_box(lammps))
        masks, known = atoms.read(lammps, "mask"), [EVERY_ATOM, *lammps.available_ids("group")[1:]]
    bits = [(masks >> known.index(n) & 1) << at for at, n in enumerate(given.groups) if n in known]
    blocks += [sum(bits, np.zeros_like(masks))] * bool(given.groups)
    positions, cells = blocks[STATE.index(snapshot.POSITIONS)], []
    for axis, is_periodic in enumerate(frame.periodic):
        edges = frame.edges(axis)
        if is_periodic:  # Rounding must not take an atom out of the box.
            positions[:, axis] = positions[:, axis].clip(edges[0], np.nextafter(edges[-1], -np.inf))
        cells.append(edges[1:-1].searchsorted(positions[:, axis], "right"))
    homes = np.ravel_multi_index(cells, frame.grid.shape)
    order = np.lexsort((blocks[0], homes))
    shares = np.split(order, np.searchsorted(homes[order], range(1, frame.grid.size)))
    return [[block[rows] for block in blocks] for rows in shares]


@lockstep.task
def unpack(blocks: list[Any], place: int) -> Any:
    return blocks[place]


def _without_results(command: str) -> str:
    return re.sub(r"@lockstep:\d+@", "1", command)


def _perform(
    instance: Instance,
    handover: Handover,
    pieces: list[Blocks],
    values: Values,
    fill: Fill,
    given: Constants,
) -> None:
    interpreter.start(instance, {}, 1, has_omp=False)
    lammps, player = instance.lammps, interpreter.Interpreter(instance, interpreter.Cursor([]), ())
    origin, lengths = values["origin"], values["lengths"]
    sides = " ".join(f"{origin[a]!r} {origin[a] + lengths[a]!r}" for a in "xyz")
    try:
        lammps.commands_list(["log none", f"units {given.units}", *handover.before_box])
        instance.files.remove("log.lammps")
        lammps.command(f"boundary {' '.join(given.boundary)}")
        lammps.command(f"region lockstep_box block {sides} units box")
        lammps.command(f"create_box {len(given.masses)} lockstep_box")
        lammps.commands_list([f"group {name} empty" for name in handover.groups])
        _create_atoms(lammps, pieces, given.groups)
        lammps.command(f"reset_timestep {values['timestep']} time {values['time']!r}")
        lammps.commands_list([*handover.potential, f"timestep {values['dt']!r}"])
        lammps.commands_list([f"mass {kind} {m!r}" for kind, m in enumerate(given.masses, 1)])
        lammps.commands_list([*map(fill, handover.definitions)])
        player.execute(["run", "0", "post", "no"])  # Computes need the forces and the tallies.
        for command in handover.commands:
            player.interpret(Line("", 0, fill(command)))
    except Exception as error:
        if not interpreter.is_from_lammps(error):
            raise
        gist = " ".join(str(error).partition("For more info")[0].split())
        raise ProgramError(f"{handover.line}: at timestep {values['timestep']}: {gist}") from None
    if (count := lammps.get_natoms()) != values["atoms"]:
        raise ProgramError(f"{handover.line}: LAMMPS has lost {values['atoms'] - count} atoms")


def _create_atoms(lammps: Any, pieces: list[Blocks], groups: tuple[str, ...]) -> None:
    whole = {name: np.concatenate([each[name] for each in pieces]) for name in pieces[0]}
    order, bits = np.argsort(whole[snapshot.IDS]), lammps.extract_setting("IMGBITS")
    whole = {name: block[order] for name, block in whole.items()}
    images = whole[snapshot.IMAGES].astype(np.int64) + (1 << bits - 1) & (1 << bits) - 1
    columns = [*(whole[name] for name in STATE[:4]), (images << bits * np.arange(3)).sum(axis=1)]
    count = lammps.create_atoms(len(order), *(each.ravel().tolist() for each in columns), True)
    masks, known = lammps.numpy.extract_atom("mask")[:count], lammps.available_ids("group")
    for at, name in enumerate(groups):
        if name in known and count == len(order):
            masks |= (whole[snapshot.GROUPS] >> at & 1) << known.index(name)
