"""Lets ASE's atoms carry their ids and their laps of the cell, and counts their timesteps.

An entry in `atoms.arrays` would show in the driver's files. So the methods that add, remove or
copy atoms do the same to a `Trail` beside them.
"""

import functools
import itertools
import weakref
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

import numpy as np
from ase import Atoms
from ase.geometry import wrap_positions
from ase.md.md import MolecularDynamics

NEW = 0
"""The id of an atom that no snapshot has had."""
_MOVE_MAX = 0.5  # Å. An atom that has no other so near has gone.


class Trail(NamedTuple):
    ids: Any
    laps: Any  # That the driver has taken off them, as `Atoms.wrap` does.
    positions: Any
    cell: Any
    removed: "Trail | None" = None  # The latest, which a rejected move puts back.

    def of(self, rows: Any) -> "Trail":
        return Trail(self.ids[rows], self.laps[rows], self.positions[rows], self.cell)


_known: dict[int, tuple[Any, Any, Trail]] = {}  # By id: a weak reference, and `atoms.positions`.


def begun(atoms: Any) -> Trail:
    ids, laps = np.full(len(atoms), NEW), np.zeros((len(atoms), 3), np.int32)
    return Trail(ids, laps, atoms.positions.copy(), atoms.cell.array.copy())


def give(atoms: Any, trail: Trail) -> None:
    known = _known.get(key := id(atoms))
    reference = known[0] if known else weakref.ref(atoms, lambda _: _known.pop(key, None))
    _known[key] = reference, atoms.positions, trail


def trail_of(atoms: Any, otherwise: Trail | None = None) -> Trail | None:
    """Up to their present places. Atoms without one are compared with `otherwise`."""
    _, rows, trail = _known.get(id(atoms), (None, None, otherwise))
    if trail is None:
        return None
    if atoms.positions is not rows:
        trail = _matched(trail, atoms)
    elif np.array_equal(rows, trail.positions) and np.array_equal(atoms.cell.array, trail.cell):
        return trail
    places = atoms.positions.copy(), atoms.cell.array.copy()
    give(atoms, trail := Trail(trail.ids, _laps(trail, atoms), *places, trail.removed))
    return trail


def trails_among(ids: Collection[int]) -> list[tuple[Any, Trail]]:
    """With their atoms."""
    found = [known[0]() for key, known in _known.copy().items() if key in ids]
    return [(atoms, trail) for atoms in found if (trail := trail_of(atoms))]


def watch(look: Callable[[Any], object], count: Callable[[Any], None]) -> None:
    """From now on it `look`s at atoms that may have moved, and `count`s each dynamics' timestep."""
    followers: dict[str, Any] = {"__delitem__": _remove, "extend": _extend, "__imul__": _repeat}
    followers |= {"__getitem__": _select, "copy": _copy}
    for name, follow in followers.items():
        _hook(name, follow)

    def look_first(call: Callable[[], Any], atoms: Any, *_: Any, **__: Any) -> Any:
        look(atoms)
        return call()

    for name in ("wrap", "get_forces", "get_potential_energy"):
        _hook(name, look_first)
    _count_timesteps(look, count)


def _hook(name: str, wrap: Callable[..., Any]) -> None:
    """In the class that defines it, where a pickle looks for it."""
    owner = next(each for each in Atoms.__mro__ if name in vars(each))
    setattr(owner, name, around(vars(owner)[name], wrap))


def _count_timesteps(look: Callable[[Any], object], count: Callable[[Any], None]) -> None:
    """Most are calls of `step`. SciPy's optimisers only call their observers."""
    stepping, counted = set[int](), weakref.WeakValueDictionary[int, Any]()

    def step(call: Callable[[], Any], dynamics: Any, *_: Any, **__: Any) -> Any:
        if id(dynamics) in stepping:  # That of a base class.
            return call()
        look(dynamics.atoms)
        stepping.add(id(dynamics))
        try:
            result = call()
        finally:
            stepping.remove(id(dynamics))
        counted[id(dynamics)] = dynamics
        count(dynamics)
        return result

    def call_observers(call: Callable[[], Any], dynamics: Any) -> Any:
        if counted.pop(id(dynamics), None) is None and dynamics.nsteps:
            count(dynamics)
        return call()

    def watch_class(kind: Any) -> None:
        if "step" in vars(kind):
            kind.step = around(kind.step, step)
        for each in kind.__subclasses__():
            watch_class(each)

    base: Any = next(e for e in MolecularDynamics.__mro__ if "call_observers" in vars(e))
    base.call_observers = around(base.call_observers, call_observers)
    base.__init_subclass__ = classmethod(watch_class)
    watch_class(base)


def around(method: Any, wrap: Callable[..., Any]) -> Any:
    @functools.wraps(method)
    def wrapped(*given: Any, **named: Any) -> Any:
        return wrap(lambda: method(*given, **named), *given, **named)

    return wrapped


def _copy(call: Callable[[], Any], atoms: Any) -> Any:
    made = call()
    if trail := trail_of(atoms):
        give(made, trail)
    return made


def _select(call: Callable[[], Any], atoms: Any, i: Any) -> Any:
    made = call()
    if isinstance(made, Atoms) and (trail := trail_of(atoms)):
        give(made, trail.of(i if isinstance(i, slice) else np.array(i, None if len(i) else int)))
    return made


def _remove(call: Callable[[], Any], atoms: Any, i: Any) -> None:
    trail = trail_of(atoms)
    call()
    if trail:
        (stays := np.ones(len(trail.ids), bool))[i] = False
        give(atoms, trail.of(stays)._replace(removed=trail.of(~stays)))


def _extend(call: Callable[[], Any], atoms: Any, other: Any) -> None:
    count, own, theirs = len(atoms), trail_of(atoms), trail_of(other)
    call()
    if not (own or theirs):
        return
    trail = begun(atoms)
    for rows, part in ((slice(count), own), (slice(count, None), theirs)):
        if part:
            trail.ids[rows], trail.laps[rows] = part.ids, part.laps
    if own and (removed := own.removed) and not theirs:
        places = {each.tobytes(): row for row, each in enumerate(removed.positions)}
        for row in range(count, len(atoms)):
            if (was := places.get(atoms.positions[row].tobytes())) is not None:
                trail.ids[row], trail.laps[row] = removed.ids[was], removed.laps[was]
    give(atoms, trail._replace(removed=own and own.removed))


def _repeat(call: Callable[[], Any], atoms: Any, m: Any) -> Any:
    """Laps were those of a smaller cell, so all atoms begin anew."""
    before = trail_of(atoms)
    call()
    if before:
        give(atoms, before if len(before.ids) == len(atoms) else begun(atoms))
    return atoms


def _laps(trail: Trail, atoms: Any) -> Any:
    """Between two calculations, an atom that jumps by an edge of the cell has been wrapped."""
    cell, moves = atoms.cell, trail.positions - atoms.positions
    if not (atoms.pbc.any() and len(atoms)):
        return trail.laps
    if np.abs(moves).max() < 0.25 * np.abs(cell.array).max(axis=1)[atoms.pbc].min():
        return trail.laps
    laps = np.nan_to_num(cell.scaled_positions(moves)).round() * atoms.pbc
    if not np.array_equal(cell.array, trail.cell):  # It may have taken the atoms along.
        before = type(cell)(trail.cell).scaled_positions(trail.positions)
        scaled = np.nan_to_num(before - cell.scaled_positions(atoms.positions)).round() * atoms.pbc
        laps = scaled if np.abs(scaled).sum() < np.abs(laps).sum() else laps
    return trail.laps + laps.astype(np.int32)


def _matched(trail: Trail, atoms: Any) -> Trail:
    """For atoms that were built anew, as from a file. Each is the one that was nearest."""
    from scipy.spatial import KDTree

    is_as_long = len(atoms) == len(trail.ids)
    if is_as_long and np.allclose(atoms.positions, trail.positions, 0, _MOVE_MAX):
        return trail
    rows, least = np.full(len(atoms), -1), np.full(len(atoms), _MOVE_MAX)
    if len(trail.ids) and len(atoms) and np.isfinite(atoms.positions).all():
        cell, periodic = atoms.cell, atoms.pbc
        now, then = (wrap_positions(e, cell, periodic) for e in (atoms.positions, trail.positions))
        tree = KDTree(then)
        for shift in itertools.product(*((0, -1, 1) if each else (0,) for each in periodic)):
            gaps, nearest = tree.query(now + shift @ cell.array, distance_upper_bound=_MOVE_MAX)
            rows, least = np.where(gaps < least, nearest, rows), np.minimum(gaps, least)
    is_old, found = rows >= 0, begun(atoms)
    if is_as_long and len(np.unique(rows[is_old])) < len(rows):  # Moved, and not sorted.
        return trail
    for new, old in zip(found[:3], trail[:3], strict=True):
        new[is_old] = old[rows[is_old]]
    return found._replace(cell=trail.cell)
