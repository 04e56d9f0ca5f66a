"""The script's own per-atom values, by the names that `dump custom` gives them."""

import re
from collections.abc import Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep import ProgramError
from lockstep.apps.lammps import atoms, library
from lockstep.apps.md import snapshot
from lockstep.apps.md.analysis.quantities import unknown

MASSES = "masses"
"""Among the values of a step, if its masses belong to atoms and not to types."""

_KINDS = {"c": "compute", "f": "fix", "v": "variable"}
_NAME = re.compile(r"[cfv]_\w+")


class AnyName:
    """Holds every name of that form."""

    def __contains__(self, name: object) -> bool:
        return bool(_NAME.fullmatch(str(name)))


def among(needs: Iterable[str]) -> tuple[str, ...]:
    return tuple(sorted(name for name in needs if name in AnyName() or name == snapshot.FORCES))


def defined_in(lammps: Any) -> set[str]:
    return {f"{key}_{name}" for key, kind in _KINDS.items() for name in lammps.available_ids(kind)}


def read(lammps: Any, names: Iterable[str]) -> dict[str, NDArray[Any]]:
    """Without those that have no values now."""
    found = {MASSES: atoms.read(lammps, "rmass")} if lammps.extract_setting("rmass_flag") else {}
    for name in names:
        if name == snapshot.FORCES:
            found[name] = atoms.read(lammps, "f")
        elif lammps.has_id(_KINDS[name[0]], name[2:]):
            try:
                found[name] = np.array(_extract(lammps, name[0], name[2:]), np.float64)
            except Exception as error:  # LAMMPS raises no narrower one.
                if "tallied" not in str(error):
                    raise ProgramError(
                        f"[analysis] names {name}, which gives no values for each atom: {error}"
                    ) from None
    return found


@lockstep.task
def pick(found: dict[str, NDArray[Any]], name: str, ids: NDArray[Any]) -> Any:
    return found[name] if name in found else unknown(ids, name)


def _extract(lammps: Any, kind: str, name: str) -> Any:
    module, count = library.load(), lammps.extract_setting("nlocal")
    if kind == "v":
        return lammps.numpy.extract_variable(name, "all", module.LMP_VAR_ATOM)[:count]
    extract = lammps.numpy.extract_compute if kind == "c" else lammps.numpy.extract_fix
    is_array = extract(name, module.LMP_STYLE_ATOM, module.LMP_SIZE_COLS)
    shape = module.LMP_TYPE_ARRAY if is_array else module.LMP_TYPE_VECTOR
    return extract(name, module.LMP_STYLE_ATOM, shape)[:count]
