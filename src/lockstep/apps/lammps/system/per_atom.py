"""The script's own per-atom values, by the names that `dump custom` gives them."""

import re
from collections.abc import Callable, Collection, Iterable
from typing import Any

import numpy as np
from numpy.typing import NDArray

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis.quantities import unknown
from lockstep.apps.atoms import snapshot
from lockstep.apps.lammps import library
from lockstep.apps.lammps.image import Instance, Span
from lockstep.apps.lammps.system import atoms

MASSES = "masses"
"""Among the values of a step, if its masses belong to atoms and not to types."""

OF_SOME_SYSTEMS = (snapshot.CHARGES, snapshot.MOLECULES, snapshot.BONDED_TO)

_KINDS = {"c": "compute", "f": "fix", "v": "variable"}
_NAME = re.compile(r"[cfv]_\w+")
_NOT_NOW = r"tallied|compatible\s+time"
_PROBE = "lockstep_probe"


class AnyName:
    """Holds every name of that form, and those of the blocks that only some systems have."""

    def __contains__(self, name: object) -> bool:
        return name in OF_SOME_SYSTEMS or bool(_NAME.fullmatch(str(name)))


def among(needs: Iterable[str]) -> tuple[str, ...]:
    return tuple(sorted(name for name in needs if name in AnyName() or name == snapshot.FORCES))


def named_in(lammps: Any) -> set[str]:
    return {f"{key}_{name}" for key, kind in _KINDS.items() for name in lammps.available_ids(kind)}


def defined_in(lammps: Any) -> set[str]:
    return named_in(lammps) | atoms.read_more(lammps).keys()


def read(
    instance: Instance, names: Collection[str], span: Span, remembered: Collection[str]
) -> dict[str, NDArray[Any]]:
    """As a dump of the run over `span` would have them, without those that have no values now.

    LAMMPS forgets the evaluation, which may draw the script's random numbers or renew its cached
    values. That of the `remembered` names stays, for a compute that keeps its first result.
    """
    lammps = instance.lammps
    found = {MASSES: atoms.read(lammps, "rmass")} if lammps.extract_setting("rmass_flag") else {}
    if snapshot.FORCES in names:
        found[snapshot.FORCES] = atoms.read(lammps, "f")
    own = [e for e in names if _NAME.fullmatch(e) and lammps.has_id(_KINDS[e[0]], e[2:])]
    for remembers in (True, False):
        if chosen := [name for name in own if (name in remembered) == remembers]:
            found |= _evaluate(instance, chosen, span, remembers)
    return found


def _evaluate(
    instance: Instance, own: list[str], span: Span, remembers: bool
) -> dict[str, NDArray[Any]]:
    found = {}
    undo = instance.undoer()
    with instance.files.streams.unwritten():
        for name in own:
            if remembers:  # What an earlier name has stored must outlast this one's failure.
                del undo  # Or there would be two copies of LAMMPS's memory at once.
                undo = instance.undoer()
            try:
                found[name] = _extract(instance, name[0], name[2:], span)
            except Exception as error:  # LAMMPS raises no narrower one.
                if not re.search(_NOT_NOW, str(error)):
                    raise ProgramError(
                        f"[analysis] names {name}, which gives no values for each atom: {error}"
                    ) from None
                undo()  # A variable that has failed halfway counts as circular.
                if remembers and name[0] == "v":
                    _reach_computes(instance, name[2:], undo)
    if not remembers:
        undo()
    return found


@lockstep.task
def pick(found: dict[str, NDArray[Any]], name: str, ids: NDArray[Any]) -> Any:
    return found[name] if name in found else unknown(ids, name)


def _reach_computes(instance: Instance, variable: str, undo: Callable[[], None]) -> None:
    """Between runs a formula checks no fix's period, so its computes are evaluated."""
    try:
        _extract(instance, "v", variable, None)
    except Exception:  # LAMMPS raises no narrower one.
        undo()


def _extract(instance: Instance, kind: str, name: str, span: Span | None) -> NDArray[np.float64]:
    lammps, module = instance.lammps, library.load()
    lammps.clearstep_compute()  # Or a formula takes the values of the last dump's timestep.
    with instance.as_if_running(span):
        if kind == "v":
            found, columns = lammps.numpy.extract_variable(name, "all", module.LMP_VAR_ATOM), 0
        else:
            extract = lammps.numpy.extract_compute if kind == "c" else lammps.numpy.extract_fix
            columns = extract(name, module.LMP_STYLE_ATOM, module.LMP_SIZE_COLS)
            shape = module.LMP_TYPE_ARRAY if columns else module.LMP_TYPE_VECTOR
            found = extract(name, module.LMP_STYLE_ATOM, shape)
    count = lammps.extract_setting("nlocal")
    values = (
        np.array(found[:count], np.float64)
        if count
        else np.empty((0, columns)[: 1 + (columns > 1)])
    )
    if kind == "f":  # Only a formula checks that it is due. `ave/atom` holds a bare sum meanwhile.
        lammps.command(f"variable {_PROBE} atom f_{name}{'[1]' * (values.ndim > 1)}")
        _extract(instance, "v", _PROBE, span)
        lammps.command(f"variable {_PROBE} delete")
    return values
