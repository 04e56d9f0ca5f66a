"""Tells which of a program's own functions the script may have called as well.

Every script names them, to hand them to Lockstep. So each is followed through variables, arguments,
results and `partial`. Where its way cannot be seen, any call of an unknown function may be of it.
"""

import builtins
import dataclasses
import dis
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable
from types import CodeType, FunctionType
from typing import Any

from lockstep.bundle import bytecode
from lockstep.bundle.bytecode import Position, span
from lockstep.bundle.libraries import home_of

Place = object  # A variable, an attribute's name, the code that returns a value, or one of these:
_CALLED, _ANYWHERE = "()", "[]"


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

    def _from(self, places: set[Place]) -> set[Place]:
        found, left = set(places), [*places]
        while left:
            left += (new := self.onward.get(left.pop(), set()) - found)
            found |= new
        return found


class Reader:
    """Notes the ways in one code object. It is shown the steps that count, in their order."""

    def __init__(
        self, ways: Ways, code: CodeType, space: dict[str, Any], is_own: Callable[[str], bool]
    ) -> None:
        self._ways, self._code, self._space, self._is_own = ways, code, space, is_own
        self.steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
        self._calls = [at for at, each in enumerate(self.steps) if each.opname in bytecode.CALLS]
        self._targets = dict(bytecode.targets(self.steps))
        self.callees: dict[Position, list[Any]] = {
            span(self.steps[at])[0]: [] for at in self._calls
        }
        """By the place where calls begin, the values that are named there."""
        ways.assigned.update(self._variable(code, name) for name in bytecode.parameters(code))

    def store(self, step: dis.Instruction) -> None:
        is_attribute = step.opname.endswith("_ATTR")
        self._ways.assigned.update([step.argval] if is_attribute else self._variables(step))

    def call(self, at: int) -> None:
        step = self.steps[self._targets[at]]
        if step.opname in bytecode.ATTRIBUTES:
            self._ways.targets.add(step.argval)
        elif variables := self._variables(step):
            self._ways.targets.update(variables)
            for each in variables:
                self._ways.onward[each].add(_CALLED)
        elif not step.opname.startswith("LOAD_"):
            self._ways.targets.add(_ANYWHERE)
        for code in self._codes_called(at):
            self._ways.onward[code] |= self.places(at)

    def load(self, at: int, named: list[Any]) -> None:
        step = self.steps[at]
        if (callees := self.callees.get(span(step)[0])) is not None:
            built_in = self._built_in(step)
            callees += [*named, *built_in]
        for each in self._variables(step):
            self._ways.onward[each] |= self.places(at)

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
            return {_ANYWHERE}
        start, callees = span(self.steps[call])[0], self.callees_around(at)
        if start == span(self.steps[at])[0]:  # It leads to the function of that call.
            return {_ANYWHERE}
        if any(each is functools.partial for each in callees):
            return self.places(call)
        if any(map(_leaves_it_to_lockstep, callees)):
            return set()
        if codes := self._codes_called(call):
            return {each for code in codes for each in self._parameters(code, call, at)}
        is_foreign = (each is not dict and not self._is_own(home_of(each)) for each in callees)
        return {_CALLED if any(is_foreign) else _ANYWHERE}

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

    def _parameters(self, callee: CodeType, call: int, at: int) -> Iterable[Place]:
        names, key = (
            bytecode.parameters(callee),
            bytecode.argument(self._code, self.steps, call, at),
        )
        if key in names or key in range(callee.co_argcount):
            return [self._variable(callee, names[key] if isinstance(key, int) else str(key))]
        return [_ANYWHERE]

    def _built_in(self, step: dis.Instruction) -> list[Any]:
        is_free = bytecode.is_global(step) and step.argval not in self._space
        return [vars(builtins)[step.argval]] if is_free and step.argval in vars(builtins) else []

    def _variables(self, step: dis.Instruction) -> list[Place]:
        if bytecode.is_global(step):
            return [(id(self._space), step.argval)]
        names = bytecode.names(step) if bytecode.is_local(step) else ()
        return [self._variable(self._code, name) for name in names]

    @staticmethod
    def _variable(code: CodeType, name: str) -> Place:
        is_shared = name in code.co_cellvars or name in code.co_freevars
        return code.co_filename if is_shared else code, name


def _leaves_it_to_lockstep(callee: Any) -> bool:
    return callee is dataclasses.replace or home_of(callee).partition(".")[0] == "lockstep"
