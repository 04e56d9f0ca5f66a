"""Tells which of a program's own functions the script may have called as well.

Every script names them, to hand them to Lockstep. So each is followed through variables, arguments,
results and `partial`, and with whatever may hold it. It counts once any of that comes to a library.
Once it lies in something else, any call of an unknown function may be of it too.
"""

import builtins
import dataclasses
import dis
import functools
from collections import defaultdict
from collections.abc import Callable
from types import CodeType, FunctionType
from typing import Any

from lockstep.bundle import bytecode
from lockstep.bundle.bytecode import Position, span
from lockstep.bundle.libraries import home_of

Place = object  # A variable, an attribute's name, the code that returns a value, or one of these:
_CALLED, _ANYWHERE = "()", "[]"

_FIELDS = ("simulate", "analyse", "warm_up")  # By which a script gets them back from a `Program`.
_NEVER_CALL = (dict, list, tuple, set, enumerate, zip, reversed, len, print, repr, str, int, float)
_PUTS = ("STORE_ATTR", "STORE_SUBSCR", "STORE_SLICE")


@dataclasses.dataclass(frozen=True)
class _Inside:
    """The object at a place. Wherever that has come from has the value too."""

    of: Place


@dataclasses.dataclass(frozen=True)
class _Arguments:
    """Of any method with that name."""

    name: str


class Ways:
    """Where values can go, in all the code of one footprint."""

    def __init__(self) -> None:
        self.held: list[tuple[Any, set[Place]]] = []  # Each function, and where it is put.
        self.onward = defaultdict[Place, set[Place]](set)
        self.targets = set[Place]()  # What calls take their function from.
        self.assigned: set[Place] = {_ANYWHERE}  # By anything but `def`, `class` and `import`.

    def go_on_from(self, earlier: "Ways") -> None:
        self.held += earlier.held
        self.assigned |= earlier.assigned
        for place, others in earlier.onward.items():
            self.onward[place] |= others

    def take_called(self) -> list[Any]:
        ends = {_CALLED} if self.targets.isdisjoint(self.assigned) else {_CALLED, _ANYWHERE}
        called = [each for each, places in self.held if not ends.isdisjoint(self._from(places))]
        self.held = [pair for pair in self.held if all(pair[0] is not each for each in called)]
        return called

    def add(self, source: Place, places: set[Place]) -> None:
        self.onward[source] |= places
        for each in places - {_CALLED, _ANYWHERE}:
            self.onward[_Inside(each)].add(_Inside(source))

    def _from(self, places: set[Place]) -> set[Place]:
        found, left = set(places), [*places]
        while left:
            left += (new := self._next(left.pop()) - found)
            found |= new
        return found

    def _next(self, place: Place) -> set[Place]:
        onward = self.onward.get(place, set())
        if type(place) is not _Inside:
            return onward
        is_imported = type(place.of) is tuple and place.of not in self.assigned
        return {*onward, _CALLED if is_imported else place.of}


class Reader:
    """Notes the ways in one code object. It is shown the steps that count, in their order."""

    def __init__(
        self, ways: Ways, code: CodeType, space: dict[str, Any], is_own: Callable[[str], bool]
    ) -> None:
        self._ways, self._code, self._space, self._is_own = ways, code, space, is_own
        self.steps = bytecode.steps_of(code)
        self._calls = [at for at, each in enumerate(self.steps) if each.opname in bytecode.CALLS]
        self._targets = dict(bytecode.targets(self.steps))
        self.callees: dict[Position, list[Any]] = {
            span(self.steps[at])[0]: [] for at in self._calls
        }
        """By the place where calls begin, the values that are named there."""
        ways.assigned |= (parameters := self._parameters(code, None))
        ways.add(_Arguments(code.co_name), parameters)

    def store(self, at: int) -> None:
        self._ways.assigned.update(places := self._named(self.steps[at]))
        if self.steps[at - 1].opname == "COPY":  # As in `a = b = []`.
            for each in places:
                self._ways.add(each, self.places(at))

    def call(self, at: int) -> None:
        step = self.steps[self._targets[at]]
        if step.opname in bytecode.ATTRIBUTES:
            self._ways.targets.add(step.argval)
            self._ways.onward[step.argval].add(_CALLED)
        elif variables := self._variables(step):
            self._ways.targets.update(variables)
            for each in variables:
                self._ways.onward[each].add(_CALLED)
        elif not step.opname.startswith("LOAD_"):
            self._ways.targets.add(_ANYWHERE)
        for code in self._codes_called(at):
            self._ways.add(code, self.places(at))
        if any(map(self._may_call, self.callees[span(self.steps[at])[0]])):
            for each in self.places(at):  # The result may be a library's object.
                self._ways.onward[_Inside(each)].add(_CALLED)

    def load(self, at: int, named: list[Any]) -> None:
        step = self.steps[at]
        if (callees := self.callees.get(span(step)[0])) is not None:
            built_in = self._built_in(step)
            callees += [*named, *built_in]
        for each in self._named(step):
            self._ways.add(each, self.places(at))

    def callees_around(self, at: int) -> list[Any]:
        call = self._call_around(at)
        return [] if call is None else self.callees[span(self.steps[call])[0]]

    def places(self, at: int) -> set[Place]:
        """Where the value goes that a step gives."""
        rest = (self.steps[each] for each in range(at + 1, len(self.steps)))
        after = next(each for each in rest if not bytecode.refines(each))
        if bytecode.stores(after):
            return {*self._variables(after)}
        if after.opname == "RETURN_VALUE":
            return {self._code}
        if after.opname.startswith("POP_"):
            return set()
        if (call := self._call_around(at)) is None:
            return {_ANYWHERE, *self._ends_of_statement(at)}
        start, callees = span(self.steps[call])[0], self.callees_around(at)
        if start == span(self.steps[at])[0]:  # It leads to the function of that call.
            return {_ANYWHERE, *self.places(call)}
        if any(each is functools.partial for each in callees):
            return self.places(call)
        key = bytecode.argument(self._code, self.steps, call, at)
        if any(map(_leaves_it_to_lockstep, callees)):
            return {key} if key in _FIELDS else set()
        if codes := self._codes_called(call):
            found = {each for code in codes for each in self._parameters(code, key)}
            return found if all(_has(code, key) for code in codes) else {_ANYWHERE, *found}
        if any(map(self._may_call, callees)):
            return {_CALLED}
        ends = () if callees else self._ends_of_statement(at)  # It may be the exit of a `with`.
        return {_ANYWHERE, *ends, *self.places(call), *self._receivers(call)}

    def _ends_of_statement(self, at: int) -> set[Place]:
        """Where the value of the whole expression goes, of which a step is a part."""
        found, (start, end) = set[Place](), span(self.steps[at])
        for later in range(at + 1, len(self.steps)):
            name, (first, last) = self.steps[later].opname, span(self.steps[later - 1])
            is_condition = name.startswith("POP_") and first <= start and end <= last
            is_past_targets = bool(found) and span(self.steps[later])[0] > end
            if name in _PUTS:
                target = self._chain(later)
                found |= {*map(_Inside, target), *self._named(self.steps[later])}
            elif bytecode.stores(self.steps[later]):
                found.update(self._variables(self.steps[later]))
            elif name in ("RETURN_VALUE", "YIELD_VALUE") and not found:
                return {self._code}
            elif name == "POP_TOP" or is_condition or is_past_targets:
                break
        return found

    def _receivers(self, call: int) -> set[Place]:
        """What may keep the arguments of a method, or of a class."""
        if (target := self.steps[self._targets[call]]).opname in bytecode.ATTRIBUTES:
            return {_Arguments(target.argval), *map(_Inside, self._chain(call))}
        callees = self.callees[span(self.steps[call])[0]]
        return set() if any(map(_never_calls, callees)) else {_Arguments("__init__")}

    def _chain(self, at: int) -> list[Place]:
        """Those that are named where a call or a target begins, as `a` and `b` in `a.b[c]`."""
        start = span(self.steps[at])[0]
        steps = (each for each in self.steps[:at] if span(each)[0] == start)
        method = self.steps[self._targets.get(at, at)]
        return [place for each in steps if each is not method for place in self._named(each)]

    def _may_call(self, callee: Any) -> bool:
        """Whether it is a library's, and may call what it is handed."""
        if type(callee) is CodeType or _never_calls(callee):
            return False
        return not (self._is_own(home_of(callee)) or _leaves_it_to_lockstep(callee))

    def _call_around(self, at: int) -> int | None:
        """The innermost. Its step comes first, of those after its arguments."""
        start, end = span(self.steps[at])
        later = ((call, span(self.steps[call])) for call in self._calls if call > at)
        return next((call for call, (first, last) in later if first <= start and end <= last), None)

    def _codes_called(self, call: int) -> list[CodeType]:
        """The user's functions that it calls by their names."""
        start = span(self.steps[call])[0]
        if any(span(self.steps[each])[0] == start for each in self._calls if each < call):
            return []
        callees = self.callees[start]
        own = (v for v in callees if type(v) is FunctionType and self._is_own(home_of(v)))
        return [*(v.__code__ for v in own), *(v for v in callees if type(v) is CodeType)]

    def _parameters(self, callee: CodeType, key: int | str | None) -> set[Place]:
        """The one with that position or keyword, or else all."""
        names = bytecode.parameters(callee)
        if _has(callee, key):
            return {self._variable(callee, names[key] if isinstance(key, int) else str(key))}
        return {self._variable(callee, name) for name in bytecode.parameters(callee, starred=True)}

    def _named(self, step: dis.Instruction) -> list[Place]:
        is_attribute = step.opname in (*bytecode.ATTRIBUTES, "STORE_ATTR", "DELETE_ATTR")
        return [step.argval] if is_attribute else self._variables(step)

    def _built_in(self, step: dis.Instruction) -> list[Any]:
        is_free = bytecode.is_global(step) and step.argval not in self._space
        return [vars(builtins)[step.argval]] if is_free and step.argval in vars(builtins) else []

    def _variables(self, step: dis.Instruction) -> list[Place]:
        if bytecode.is_global(step):
            is_attribute = step.opname == "STORE_NAME" and self._code.co_name != "<module>"
            return [(id(self._space), step.argval), *[step.argval] * is_attribute]
        return [self._variable(self._code, step.argval)] if bytecode.is_local(step) else []

    @staticmethod
    def _variable(code: CodeType, name: str) -> Place:
        is_shared = name in code.co_cellvars or name in code.co_freevars
        return code.co_filename if is_shared else code, name


def _has(callee: CodeType, key: int | str | None) -> bool:
    return key in bytecode.parameters(callee) or key in range(callee.co_argcount)


def _never_calls(callee: Any) -> bool:
    return any(callee is each for each in _NEVER_CALL)


def _leaves_it_to_lockstep(callee: Any) -> bool:
    return callee is dataclasses.replace or home_of(callee).partition(".")[0] == "lockstep"
