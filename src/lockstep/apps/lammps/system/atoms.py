"""Reads an instance's box and atoms, in the form that the analysis takes."""

import math
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.atoms import snapshot
from lockstep.apps.atoms.prism import UPRIGHT, Prism, Vector
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import ranks

EXPORTED = (snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES)
BLOCKS = (*EXPORTED, snapshot.ENERGIES)
_MORE: dict[str, tuple[str, type]] = {
    snapshot.MASSES: ("rmass", np.float64),
    snapshot.CHARGES: ("q", np.float64),
    snapshot.MOLECULES: ("molecule", np.int64),
}
_ENERGY_COMPUTE = "lockstep_energies"


class Box(Struct, frozen=True):
    origin: Vector
    lengths: Vector
    periodic: tuple[bool, bool, bool]
    tilts: Vector = UPRIGHT
    dimensions: int = 3
    is_triclinic: bool = False  # Not noted before 0.8.0.

    @property
    def prism(self) -> Prism:
        return Prism(self.origin, self.lengths, self.tilts)

    @property
    def boundary(self) -> str:
        return "".join("p" if each else "f" for each in self.periodic)

    @property
    def imaged(self) -> tuple[bool, ...]:
        """The axes along which atoms have images. LAMMPS calls z periodic in two dimensions."""
        return (*self.periodic[:2], self.periodic[2] and self.dimensions == 3)

    def spacing(self, count: int) -> float:
        """The mean distance between so many atoms."""
        volume = math.prod(self.lengths[: self.dimensions])
        return float((volume / max(1, count)) ** (1 / self.dimensions))

    def as_of_system(self) -> dict[str, Any]:
        """The fields that describe it in a `System`."""
        kind = {"boundary": self.boundary, "dimensions": self.dimensions}
        return self.prism._asdict() | kind | {"is_triclinic": self.is_triclinic}


class Kinds(Struct, frozen=True):
    units: str
    atom_style: str
    masses: tuple[float, ...]


def read_kinds(lammps: Any) -> Kinds:
    units, atom_style = map(lammps.extract_global, ("units", "atom_style"))
    return Kinds(units, atom_style, read_masses(lammps))


def obstacle_to_analysis(lammps: Any) -> str | None:
    if not lammps.extract_setting("box_exist") or not lammps.get_natoms():
        return "there are no atoms"
    if not have_ids(lammps):
        return "the atoms have no ids"
    return None


def read_box(lammps: Any) -> Box:
    low, high, xy, yz, xz, (x, y, z), _ = lammps.extract_box()
    lengths, periodic = tuple(np.subtract(high, low).tolist()), (bool(x), bool(y), bool(z))
    dimensions, triclinic = map(lammps.extract_setting, ("dimension", "triclinic"))
    return Box(tuple(low), lengths, periodic, (xy, xz, yz), dimensions, bool(triclinic))


def read_time(lammps: Any) -> float:
    """As thermo's `time`, which follows changes of the timestep."""
    then, since, now, dt = map(lammps.extract_global, ("atime", "atimestep", "ntimestep", "dt"))
    return float(then + (now - since) * dt)


def read_masses(lammps: Any) -> tuple[float, ...]:
    """NaN if masses belong to atoms and not to types."""
    types = range(1, lammps.extract_setting("ntypes") + 1)
    is_by_type = lammps.extract_setting("mass_flag") and not lammps.extract_setting("rmass_flag")
    masses = lammps.extract_atom("mass") if is_by_type else None
    return tuple(masses[kind] if masses else math.nan for kind in types)


def read(lammps: Any, name: str) -> NDArray[Any]:
    """A copy of a per-atom array, without the ghosts that LAMMPS appends."""
    count = lammps.extract_setting("nlocal")
    if count:
        return np.array(lammps.numpy.extract_atom(name)[:count])
    return np.empty((0, 3)) if name in ("x", "v", "f") else np.empty(0, np.int32)


def read_all(lammps: Any, name: str) -> NDArray[Any]:
    """Rank 0 gets the atoms of all ranks, and the others get none."""
    own = read(lammps, name)
    return np.concatenate([own[:0], *ranks.gather(own)])


def have_ids(lammps: Any) -> bool:
    return not ranks.anywhere(not read(lammps, "id").all())


def read_more(lammps: Any) -> dict[str, NDArray[Any]]:
    """The blocks that only some atom styles have."""
    bonds = {snapshot.BONDED_TO: _read_bonds(lammps)} if _has_bonds(lammps) else {}
    return bonds | {
        block: read(lammps, name).astype(kind)
        for block, (name, kind) in _MORE.items()
        if lammps.extract_setting(f"{name}_flag")
    }


def read_bonded_types(lammps: Any) -> tuple[int, ...]:
    """All of them, if bonds are yet to be made."""
    if not _has_bonds(lammps):
        return ()
    partners = _read_bonds(lammps)
    is_bonded = (partners > 0).any(axis=1) | np.isin(read(lammps, "id"), partners)
    found = np.unique(read(lammps, "type")[is_bonded]).tolist()
    return tuple(found or range(1, lammps.extract_setting("ntypes") + 1))


def _has_bonds(lammps: Any) -> bool:
    """Listed by the atoms. With `atom_style template` only the template has them."""
    has_room = all(lammps.extract_setting(name) > 0 for name in ("nbondtypes", "bond_per_atom"))
    return has_room and lammps.extract_atom("num_bond") is not None


def _read_bonds(lammps: Any) -> NDArray[np.int64]:
    """A type is negative where `fix shake` holds the bond, and 0 once it has broken."""
    count, width = map(lammps.extract_setting, ("nlocal", "bond_per_atom"))
    if not count:
        return np.empty((0, width), np.int64)
    # LAMMPS's own NumPy interface does not know these arrays' shapes.
    listed = np.ctypeslib.as_array(lammps.extract_atom("num_bond"), (count, 1))
    types, partners = (
        np.ctypeslib.as_array(lammps.extract_atom(name)[0], (count, width))
        for name in ("bond_type", "bond_atom")
    )
    return np.where((np.arange(width) < listed) & (types != 0), partners, -1).astype(np.int64)


def ask_for_energies(lammps: Any, timestep: int, of_atoms: bool = True) -> None:
    """LAMMPS tallies energies and stresses only on timesteps for which it was told to."""
    if lammps.extract_setting("box_exist"):
        is_wanted = of_atoms and _can_tally(lammps)
        if is_wanted != lammps.has_id("compute", _ENERGY_COMPUTE):
            define = f"compute {_ENERGY_COMPUTE} all pe/atom"
            lammps.command(define if is_wanted else f"uncompute {_ENERGY_COMPUTE}")
        lammps.addstep_compute_all(timestep)


def _can_tally(lammps: Any) -> bool:
    """The first call of smd/tlsph makes no array of energies, and a hybrid crashes on that."""
    pair, atom = map(lammps.extract_global, ("pair_style", "atom_style"))
    return not (pair.startswith("hybrid") and atom == "smd")


def read_energies(lammps: Any) -> NDArray[np.float64]:
    """NaN where LAMMPS has tallied none, as on the timestep at which `fix halt` fires."""
    module, count = library.load(), lammps.extract_setting("nlocal")
    if not lammps.has_id("compute", _ENERGY_COMPUTE):
        return np.full(count, np.nan)
    try:
        kind = (module.LMP_STYLE_ATOM, module.LMP_TYPE_VECTOR)
        return np.array(lammps.numpy.extract_compute(_ENERGY_COMPUTE, *kind)[:count])
    except Exception:  # LAMMPS raises no narrower one.
        return np.full(count, np.nan)


def unpack_images(packed: NDArray[Any], bits: int) -> NDArray[Any]:
    return np.asarray((packed[:, None] >> bits * np.arange(3) & (1 << bits) - 1) - (1 << bits - 1))


def read_starts(lammps: Any) -> NDArray[np.float64] | None:
    """The block `starts`, from which displacements count."""
    if obstacle_to_analysis(lammps):
        return None
    images = unpack_images(read(lammps, "image"), lammps.extract_setting("IMGBITS"))
    unwrapped = read(lammps, "x") + read_box(lammps).prism.shifts(images)
    return np.column_stack([read(lammps, "id"), unwrapped])


def read_atoms(lammps: Any, box: Box) -> list[NDArray[Any]]:
    """The blocks in `EXPORTED`. LAMMPS lets atoms stray from the box."""
    ids, types, positions, velocities, packed = (
        read(lammps, name) for name in ("id", "type", "x", "v", "image")
    )
    if ranks.anywhere(not np.isfinite(positions).all()):
        raise ProgramError("the simulation has blown up: some positions are not finite")
    images = unpack_images(packed, lammps.extract_setting("IMGBITS"))
    positions, strayed = box.prism.wrap(positions, box.periodic)
    images = (images + strayed).astype(np.int32)
    return [ids.astype(np.int64), types, positions, velocities, images]
