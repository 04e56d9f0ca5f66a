"""Names the code of own functions, so that one which a step has made gets its present code."""

from collections import defaultdict
from collections.abc import Iterable
from types import CodeType, FunctionType

from lockstep.apps.drivers.set_up import exact_digest, short
from lockstep.apps.drivers.state.own_code import OwnCode, codes_in, functions_in

Name = tuple[str, int, tuple[str, ...]]
"""The qualified name, which of that name it is, and the digests of them all."""


def reach_of(function: FunctionType, own: OwnCode) -> tuple[str, set[str]]:
    """A digest of it and of the own functions that it may call, and all names in them."""
    codes, left, modules = set[CodeType](), [function], own.modules().values()
    while left:
        new = {*codes_in(left.pop().__code__)} - codes
        codes |= new
        named = [e[n] for code in new for n in code.co_names for e in modules if n in e]
        classes = [each for each in named if issubclass(type(each), type) and own.has(each)]
        named += [member for each in classes for member in vars(each).values()]
        left += [e for each in named for e in functions_in(each) if own.has(e)]
    names = {name for code in codes for name in code.co_names}
    return short(repr(sorted(map(exact_digest, codes))), 0), names


class Codes:
    def __init__(self, own: OwnCode) -> None:
        self._own, self._known = own, defaultdict[tuple[str, str], list[CodeType]](list)

    def add(self, objects: Iterable[object]) -> None:
        """The own functions among them, and those that these can make."""
        for function in (each for each in objects if type(each) is FunctionType):
            if (module := self._own.module_of(function.__globals__)) is not None:
                for code in codes_in(function.__code__):
                    if code not in (known := self._known[module, code.co_qualname]):
                        known.append(code)
                        known.sort(key=lambda each: each.co_firstlineno)

    def name_of(self, module: str, code: CodeType) -> Name | CodeType:
        """Code that `exec` or `eval` has made stands for itself."""
        if code not in (known := self._known[module, code.co_qualname]):
            return code
        return code.co_qualname, known.index(code), tuple(map(exact_digest, known))

    def find(self, module: str, name: Name) -> CodeType | None:
        """None if it has gone, or if an edit has left open which of several lambdas it is."""
        qualified, at, before = name
        now = tuple(map(exact_digest, known := self._known[module, qualified]))
        if (
            before[:at] == now[:at]
            and before[at + 1 :] == now[at + 1 :]
            and len(before) == len(now)
        ):
            return known[at]
        is_alone = before.count(before[at]) == 1 and before[at] in now
        return known[now.index(before[at])] if is_alone else None
