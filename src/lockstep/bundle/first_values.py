"""Looks at what variables held before the code that the nodes do not run could change them.

Code gets at a library only by what it names, and by what those variables held when it began. The
script's process no longer has that, as after `jobs.pop()()`. The child that checks the program has,
since it repeats every import that leads to one of the libraries, and runs nothing else.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import PurePath
from types import CodeType

from lockstep.bundle import libraries, loading
from lockstep.bundle.clashes import Clashes
from lockstep.bundle.footprint import Footprint, Read, Scope, label_of
from lockstep.bundle.imports import own_modules


class Codes:
    """A set of them that holds in another process, even if pytest has rewritten them here."""

    def __init__(self, codes: Iterable[CodeType]) -> None:
        self._places = {*map(_place, codes)}

    def __contains__(self, code: object) -> bool:
        return isinstance(code, CodeType) and _place(code) in self._places


@dataclass(frozen=True)
class Check:
    """It is made in the script's process, and used in the child."""

    clashes: Clashes
    reads: dict[Read, tuple[str, str]]  # With a line that does, and the remedy for it.
    scanned: Codes  # Whatever these read is among `reads`.
    entries: Codes

    def after_import(self, name: str) -> None:
        """The other code may have run between any two imports."""
        if name not in (own := own_modules()):
            return
        names = {id(vars(each)): name for name, each in own.items()}
        held = libraries.holdings(self.clashes.related)
        first = Footprint(Scope(names, self.entries, self.scanned, (), held))
        for (module, variable, left_out), (where, advice) in self.reads.items():
            if module in own:
                value = vars(own[module]).get(variable) if variable else own[module]
                if not left_out or label_of(value) != left_out:
                    first.add_values([value], where)
                    line = f"{where}, by what {variable or module} held,"
                    self.clashes.refuse(dict.fromkeys(first.touched, line), advice)


@contextmanager
def checking(check: Check | None) -> Iterator[None]:
    """While a program or factory is unpickled."""
    loading.import_watchers[:] = [check.after_import] if check else []
    try:
        yield
    finally:
        loading.import_watchers.clear()


def _place(code: CodeType) -> tuple[object, ...]:
    columns = tuple(code.co_positions()) if code.co_name[0] == "<" else ()  # Lambdas share lines.
    return PurePath(code.co_filename).name, code.co_qualname, code.co_firstlineno, columns
