"""Makes one restart file of LAMMPS from a snapshot. See journal/branching.md."""

import math
import struct
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path, PurePath
from typing import Any

import numpy as np

import lockstep
from lockstep import LockstepError
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.formats.held import UNTOLD, Held
from lockstep.apps.atoms.formats.kept import Kept, held_in
from lockstep.apps.atoms.units import UNITS
from lockstep.apps.lammps import image
from lockstep.apps.lammps.driver import interpreter
from lockstep.apps.lammps.spread.vocabulary import EVERY_ATOM
from lockstep.apps.md import exporting

BASE = "base"
_SUFFIXES = (".restart", ".rst")
_MAGIC = b"LammpS RestartT\0"  # Each part ends in it.
_INTEGER = struct.Struct("i")
_LAYOUT = struct.Struct("iii")  # Before that in the base: a key, the number of parts, and -1.
_PART_HEAD_BYTES = 8  # A key, and how many ranks have written into that part.
_NO_FIXES = bytes(8)  # Before the layout: none with a state, and none with one for each atom.


def is_named(name: str) -> bool:
    return PurePath(name.lower()).suffix in _SUFFIXES


def joined(parts: Mapping[str, bytes]) -> Iterator[bytes]:
    """From those of `write_restart NAME.%`, by their suffixes."""
    head, key = _split(parts[BASE])
    yield head + _LAYOUT.pack(key, 0, -1)
    for rank in range(sum(map(str.isdecimal, parts))):
        yield parts[str(rank)][_PART_HEAD_BYTES : -len(_MAGIC)]
    yield _MAGIC


def _split(base: bytes) -> tuple[bytes, int]:
    at = len(base) - len(_MAGIC) - _LAYOUT.size
    key, _, end = _LAYOUT.unpack_from(base, at)
    if not base.endswith(_MAGIC) or end != -1:
        raise LockstepError("this release of LAMMPS has another form of restart files")
    return base[:at], key


def write_for_md(stored: lockstep.Snapshot, path: Path) -> None:
    """It starts LAMMPS, so call it in a child process."""
    kept, tempfile.tempdir = Kept(stored, stored.path.name), str(path.parent)
    header, held = kept.header, held_in(stored)
    if held.is_untold:
        raise LockstepError(f"{stored.path.name} {UNTOLD}, which a restart file has: export .data")
    with (data := path.with_name("atoms")).open("wb") as file:
        file.writelines(exporting.export(stored, "atoms.data"))
    with image.session({"atoms": data}) as instance:
        interpreter.start(instance, {}, has_omp=False)
        for command in (f"units {header.units}", f"boundary {' '.join(header.boundary)}"):
            instance.command(command)
        instance.command("read_data atoms nocoeff")
        _fill_groups(instance, kept, held)
        # Of this style a restart file has only the name, so a script must give its own.
        instance.command("pair_style eam")
        instance.command(f"timestep {held.dt!r}")
        instance.command(f"reset_timestep {header.timestep} time {header.time or 0.0!r}")
        instance.command("write_restart parts.% noinit")
        parts = {each: Path(f"parts.{each}").read_bytes() for each in (BASE, "0")}
    head, key = _split(parts[BASE].replace(_text("eam"), _text("of md"), 1))
    fixes = [*_fixes(held, UNITS[header.units].boltzmann)]
    states = _INTEGER.pack(len(fixes)) + b"".join(fixes) + _INTEGER.pack(0)
    assert head.endswith(_NO_FIXES)
    parts[BASE] = head.removesuffix(_NO_FIXES) + states + _LAYOUT.pack(key, 1, -1) + _MAGIC
    with path.open("wb") as file:
        file.writelines(joined(parts))


def _fill_groups(instance: image.Instance, kept: Kept, held: Held) -> None:
    if snapshot.GROUPS not in kept.names:
        return
    batches = (kept.rows((snapshot.IDS, snapshot.GROUPS), each) for each in kept.batches)
    ids, bits = map(np.concatenate, zip(*batches, strict=True))
    lammps: Any = instance.lammps
    order = np.argsort(ids)
    bits = bits[order][np.searchsorted(ids[order], lammps.numpy.extract_atom("id")[: len(ids)])]
    for at, name in enumerate(held.groups):
        if name != EVERY_ATOM:
            instance.command(f"group {name} empty")
            bit = 1 << lammps.available_ids("group").index(name)
            lammps.numpy.extract_atom("mask")[: len(ids)] |= (bits >> at & 1) * bit


def _fixes(held: Held, boltzmann: float) -> Iterator[bytes]:
    """As `FixNH` writes them. md has no positions of links, which only tally the energy."""
    piston = held.barostat
    for group in dict.fromkeys([*held.chains, *([piston.group] if piston else ())]):
        chain, presses = held.chains.get(group), bool(piston and piston.group == group)
        state = [1, len(chain), *[0] * len(chain), *chain] if chain else [0]
        if piston and presses:
            state += [1, *[0] * 6, *piston.rates, 0, 0, 0, piston.volume, piston.heat / boltzmann]
            state += [len(piston.chain), *[0] * len(piston.chain), *piston.chain]
            state += [1, *(1 / each for each in piston.reference), 0, 0, 0]
        else:
            state += [0]
        assert all(map(math.isfinite, state))
        style = ("npt" if chain else "nph") if presses else "nvt"
        data = np.array(state, float).tobytes()
        yield _text(held.fixes.get(group, group)) + _text(style) + _INTEGER.pack(len(data)) + data


def _text(text: str) -> bytes:
    return _INTEGER.pack(len(text.encode()) + 1) + text.encode() + b"\0"
