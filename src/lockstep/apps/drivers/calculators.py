"""Saves ASE's calculators attribute by attribute. Those that cannot be saved are their *handles*.

A handle, such as a process or a compiled model, is made anew by each start. It must then repeat
its last calculation.
"""

import functools
from collections.abc import Callable, Collection, Iterator
from types import CodeType, GeneratorType
from typing import Any, NamedTuple

import numpy as np
from ase import Atoms
from ase.calculators.calculator import BaseCalculator, Calculator

from lockstep import ProgramError
from lockstep.apps.drivers import following, set_up
from lockstep.apps.drivers.state import own_code, unpickling
from lockstep.apps.drivers.state.anchors import attributes_of, name_of
from lockstep.apps.drivers.state.pickling import can_save, is_of_a_model
from lockstep.apps.drivers.state.unpickling import Reduced, Setting
from lockstep.apps.drivers.state.variables import Unsaved

NOISE_MAX = 0.01  # eV/Å. A self-consistent field that starts afresh changes the forces by less.
_WHOLE = ""  # In place of an attribute's name.


class Answer(NamedTuple):
    atoms: Any
    forces: Any
    energy: float | None


class Saved(NamedTuple):
    attributes: dict[str, Any]
    handles: list[str]
    answer: Answer | None
    is_of_library: bool  # The answer is that of the library's class, below the user's own.
    trained: tuple[str, ...] = ()


class Calculators:
    """Those of the set-up."""

    def __init__(self, setting: Setting, watched: Any, used_in_loop: set[str]) -> None:
        self._setting, self._used_in_loop = setting, used_in_loop
        self._all = {
            id(each): each
            for each in setting.anchors.objects
            if issubclass(type(each), BaseCalculator) or each is watched
        }
        self._handles: dict[int, set[str]] = {key: set() for key in self._all}
        for key in self._all.keys() & setting.made_anew:
            setting.made_anew.remove(key)
            self._handles[key].add(_WHOLE)
        self._holed: dict[int, set[str]] = {key: set() for key in self._all}  # Only in part.
        self._seen: dict[int, set[tuple[str, type]]] = {key: set() for key in self._all}
        self._trained: dict[int, set[str]] = {key: set() for key in self._all}
        """The models that the driver itself can change."""
        self._answers: dict[tuple[int, type], Answer] = {}
        for kind in {kind for each in self._all.values() for kind in self._layers(each)}:
            name = _method_of(kind)
            setattr(
                kind, name, following.around(vars(kind)[name], functools.partial(self._note, kind))
            )

    @property
    def have_handles(self) -> bool:
        return any(map(self._unsaved, self._all))

    def find_handles(self, are_all_suspect: bool = False) -> None:
        """Tries each attribute when it is new, and all once a save has failed."""
        for key, calculator in self._all.items():
            named, handles = attributes_of(calculator), self._handles[key]
            before, self._seen[key] = self._seen[key], {(n, type(e)) for n, e in named.items()}
            for name, kind in self._seen[key] if _WHOLE not in handles else ():
                if are_all_suspect or (name, kind) not in before:
                    handles.discard(name)
                    self._try(calculator, name, named[name])

    def handles(self) -> list[Any]:
        named = ((self._handles[key], each) for key, each in self._all.items())
        return [
            part
            for names, each in named
            for name, part in attributes_of(each).items()
            if {name, _WHOLE} & names
        ]

    def require_no_use(self, codes: Collection[CodeType], met: Collection[int]) -> None:
        """No check could tell what the driver itself has done to a handle."""
        for key in (each for each in self._all if each in met and self._handles[each] - {_WHOLE}):
            calculator, inner = self._all[key], self._codes_of(self._all[key])
            outer = {e for each in codes for e in own_code.codes_in(each)}
            outer -= inner | {self._setting.own.main.__code__}
            used = self._used_in_loop.union(*map(set_up.attributes_in, outer))
            named, read = attributes_of(calculator), self._read_by(calculator)
            for name in sorted(self._handles[key] & named.keys()):
                parts = self._setting.anchors.all_within([named[name]]).items()
                is_shared = any(at in met and is_of_a_model(each) for at, each in parts)
                if (is_shared or name in used) and self._can_save(named[name], False):
                    self._trained[key].add(name)
                    continue
                is_drawn_from = name in read and isinstance(named[name], GeneratorType)
                is_of_a_step = id(named[name]) not in self._setting.anchors.places
                is_unchecked = is_of_a_step and all(each != key for each, _ in self._answers)
                if is_drawn_from or is_unchecked or name in used:
                    raise ProgramError(
                        f"the variable `{self._name_of(calculator)}.{name}` cannot be saved, and "
                        "the driver uses it. If later steps do not depend on what the calculator "
                        "has been through, call driver.made_anew() on the calculator"
                    )
        if any(self._handles[key] & self._trained[key] for key in self._all):
            raise Unsaved("a model must be saved too")

    def reduce(self, value: Any) -> Reduced | None:
        if (key := id(value)) not in self._all:
            return None
        handles, named = self._handles[key], attributes_of(value)
        kept = {} if _WHOLE in handles else {n: e for n, e in named.items() if n not in handles}
        layers = self._layers(value)
        is_of_library = len(layers) > 1 and self._read_by(value).isdisjoint(self._unsaved(key))
        answer = self._answers.get((key, layers[-is_of_library])) if layers else None
        answer = answer if self._unsaved(key) else None
        saved = Saved(kept, sorted(handles), answer, is_of_library, (*sorted(self._trained[key]),))
        place, methods = self._setting.anchors.places[key], type(value)
        return unpickling.made, (place,), (saved, methods), None, None, _fill

    def rehearse(self, load: Callable[[], None]) -> float:
        """Has each handle repeat its last calculation. Returns the largest change."""
        change = 0.0
        for calculator, saved in _collected(load)[1]:
            if saved.answer:
                if "parameters" in saved.attributes:
                    calculator.parameters = saved.attributes["parameters"]
                if found := self._repeat(calculator, saved):  # That has also made its handles.
                    _take(calculator, saved)
                    found = min(found, self._repeat(calculator, saved))
                if not found <= NOISE_MAX:
                    raise ProgramError(
                        f"the forces of `{self._name_of(calculator)}` differ by {found:.3g} eV/Å "
                        "from those of the saved step. It has changed, or has had a state in "
                        f"{', '.join(filter(None, saved.handles)) or 'a part'}, which is lost"
                    )
                change = max(change, found)
        return change

    def restore(self, load: Callable[[], Any]) -> Any:
        result, found = _collected(load)
        for calculator, saved in found:
            _take(calculator, saved)
            self._trained[id(calculator)] = {*saved.trained}
            if saved.answer and id(calculator) in self._all:
                kind = self._layers(calculator)[-saved.is_of_library]
                self._answers[id(calculator), kind] = saved.answer
        return result

    def _repeat(self, calculator: Any, saved: Saved) -> float:
        kind, answer = self._layers(calculator)[-saved.is_of_library], saved.answer
        assert answer is not None
        atoms = answer.atoms.copy()
        if _method_of(kind) == "calculate":
            wanted = {"energy": answer.energy, "forces": answer.forces}
            names = [name for name, each in wanted.items() if each is not None]
            calculator.results = {}
            kind.calculate(calculator, atoms, names, calculator.check_state(atoms) or ["positions"])
        else:
            kind.get_forces(calculator, atoms)
        now = self._answers[id(calculator), kind]
        if answer.forces is not None:
            return float(np.abs(now.forces - answer.forces).max(initial=0))
        return abs((now.energy or 0) - (answer.energy or 0)) / max(len(atoms), 1)

    def _note(
        self, kind: type, call: Callable[[], Any], own: Any, *given: Any, **named: Any
    ) -> Any:
        found = call()
        if id(own) in self._all:
            atoms = given[0] if given else named.get("atoms")
            atoms = getattr(own, "atoms", None) if atoms is None else atoms
            results = own.results if _method_of(kind) == "calculate" else {"forces": found}
            forces = np.array(results["forces"]) if "forces" in results else None
            copied = getattr(own, "atoms", None)  # Most calculators have made a copy.
            if atoms is not None:
                atoms = copied if copied is not atoms and _is_at(copied, atoms) else atoms.copy()
                self._answers[id(own), kind] = Answer(atoms, forces, results.get("energy"))
        return found

    def _try(self, calculator: Any, name: str, value: Any) -> None:
        """In the user's own objects and in lists and dicts, only what fails is left out."""
        anchors = self._setting.anchors
        if self._can_save(value):
            return
        if self._can_save(value, minds_models=False):
            self._handles[id(calculator)] |= {name} - self._trained[id(calculator)]
            return
        holes = [*self._holes_in(value, set())]
        is_within = all(each is not value and anchors.is_within(each, calculator) for each in holes)
        if holes and is_within:
            self._setting.made_anew |= {*map(id, holes)}
            if self._can_save(value):
                self._holed[id(calculator)].add(name)
                return
            self._setting.made_anew -= {*map(id, holes)}
        self._handles[id(calculator)].add(name)

    def _holes_in(self, value: Any, seen: set[int]) -> Iterator[Any]:
        if id(value) not in seen and not self._can_save(value):
            seen.add(id(value))
            is_open = isinstance(value, dict | list | tuple) or self._setting.own.has(type(value))
            parts = self._setting.anchors.parts_of(value) if is_open else ()
            yield from [e for each in parts for e in self._holes_in(each, seen)] or [value]

    def _can_save(self, value: Any, minds_models: bool = True) -> bool:
        return can_save(value, self._setting, self._all, minds_models)

    def _unsaved(self, key: int) -> set[str]:
        return self._handles[key] | self._holed[key]

    def _layers(self, calculator: Any) -> list[Any]:
        """The class that calculates, and if that is the user's own, the library's below it."""
        own, name = self._setting.own, _method_of(type(calculator))
        kinds = [each for each in type(calculator).__mro__ if name in vars(each)]
        kinds = [each for each in kinds if each not in (Calculator, BaseCalculator)]
        kinds = [each for each in kinds if own_code.functions_in(vars(each)[name])]
        below = [each for each in kinds if not own.has(each)]
        return [*dict.fromkeys(kinds[:1] + below[:1])]

    def _codes_of(self, calculator: Any) -> set[CodeType]:
        own = self._setting.own
        members = (
            e for kind in type(calculator).__mro__ if own.has(kind) for e in vars(kind).values()
        )
        functions = (each for member in members for each in own_code.functions_in(member))
        return {each for function in functions for each in own_code.codes_in(function.__code__)}

    def _read_by(self, calculator: Any) -> set[str]:
        """The attributes that the user's own methods read."""
        return set[str]().union(*map(set_up.attributes_in, self._codes_of(calculator)))

    def _name_of(self, calculator: Any) -> str:
        return name_of(self._setting.anchors.places[id(calculator)])


_waiting: list[tuple[Any, Saved]] = []


def _fill(calculator: Any, contents: tuple[Saved, type]) -> None:
    """Saved steps name this function."""
    _waiting.append((calculator, saved := contents[0]))
    if not saved.answer:
        _take(calculator, saved)


def _collected(load: Callable[[], Any]) -> tuple[Any, list[tuple[Any, Saved]]]:
    result = load()
    found, _waiting[:] = [*_waiting], []
    return result, found


def _take(calculator: Any, saved: Saved) -> None:
    if _WHOLE not in saved.handles:
        own = {n: each for n, each in attributes_of(calculator).items() if n in saved.handles}
        unpickling.set_attributes(calculator, saved.attributes | own)


def _method_of(kind: type) -> str:
    return "calculate" if issubclass(kind, BaseCalculator) else "get_forces"


def _is_at(copied: Any, atoms: Any) -> bool:
    return isinstance(copied, Atoms) and np.array_equal(copied.positions, atoms.positions)
