"""The files that a script's other ranks have written: their names, and copies of them on loan.

All ranks call each method together. Names are those of `Places`.
"""

import contextlib
import re
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path, PurePath

from lockstep.apps.lammps.image import ranks


class OtherRanks:
    def __init__(self) -> None:
        self.names: set[str] = set()  # Those that they have told, and that this rank lacks.
        self.told: list[str] = []  # Those of this rank that they know of.
        self.lent: dict[str, Path] = {}

    def share(self, own: list[str]) -> None:
        if ranks.anywhere(own != self.told):
            self.names = ranks.broadcast(set[str]().union(*ranks.gather(own))) - {*own}
        self.told = own

    def lending_parts(
        self, name: str, parts: int | None, own: list[str]
    ) -> contextlib.AbstractContextManager[None]:
        """See `Files.lending`."""
        form = re.escape(name).replace("%", r"(\d+)", 1).replace(r"\*", r"\d+", 1)
        found = (re.fullmatch(form, each) for each in (*own, *self.names))
        numbers = {each.string: int(each[1]) for each in found if each}
        count = parts or len({*numbers.values()})
        before, here = ((ranks.number() + at) * count // ranks.count() for at in (-1, 0))
        wanted = {e for e, at in numbers.items() if at == here != before and e in self.names}
        return self._lending(_from_their_writers(wanted))

    def lending_named(self, text: str, own: set[str]) -> contextlib.AbstractContextManager[None]:
        """See `Files.lending_named`. Only the first rank gives its `own`."""
        found: dict[str, bytes] = {}
        while named := [each for each in own - found.keys() if PurePath(each).name in text]:
            found |= {each: Path(each).read_bytes() for each in named}
            text = " ".join(found[each].decode("latin-1") for each in named)
        return self._lending(ranks.broadcast(found).items())

    @contextlib.contextmanager
    def _lending(self, contents: Iterable[tuple[str, bytes]]) -> Iterator[None]:
        with tempfile.TemporaryDirectory() as folder:
            try:
                for name, data in contents:
                    self.lent[name] = Path(folder, str(len(self.lent)))
                    self.lent[name].write_bytes(data)
                yield
            finally:
                self.lent = {}


def _from_their_writers(wanted: set[str]) -> Iterator[tuple[str, bytes]]:
    for name in ranks.broadcast(sorted(set[str]().union(*ranks.gather(wanted)))):
        data = Path(name).read_bytes() if Path(name).is_file() else b""
        data = ranks.broadcast(max(ranks.gather(data), key=len, default=b""))
        if name in wanted:
            yield name, data
