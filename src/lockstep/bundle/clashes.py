"""Judges whether code that has touched some libraries may have changed those of a program."""

from collections.abc import Mapping, Set

from lockstep.bundle import libraries
from lockstep.bundle.footprint import EVERY
from lockstep.bundle.reach import PER_PROCESS
from lockstep.errors import ProgramError
from lockstep.words import few


class Clashes:
    """It knows the program's libraries as the script has loaded them, also in another process."""

    def __init__(self, used: Set[str], declared: Set[str]) -> None:
        self._used, self._declared = sorted(used), declared
        self._families: dict[str, libraries.Family] = {}
        families = {name: self._family(name).all() for name in used}
        self._loaded = {name for name in used if any(map(libraries.is_loaded, families[name]))}
        self.related = {each for family in families.values() for each in family}

    def first(self, touched: Mapping[str, str]) -> tuple[str, set[str]] | None:
        """Says how the code may have changed a library of the program, and names the libraries."""
        for library, where in touched.items():
            if library == EVERY:
                if loaded := self._loaded:
                    return f"{where} may have set anything in {few(sorted(loaded))}", loaded
            elif users := self.users_of(library):
                if library in users:
                    return f"{where} uses {library}", {library}
                return f"{where} uses {library}, which can affect {few(users)}", {library}
        return None

    def users_of(self, library: str) -> list[str]:
        """Those of the program that a setting by this library can reach."""
        if not library or library in self._declared:
            return []
        return [name for name in self._used if self._family(name).overlaps(self._family(library))]

    def refuse(self, touched: Mapping[str, str], advice: str) -> None:
        """For code that the nodes do not run."""
        if clash := self.first(touched):
            listed = ", ".join(f'"{name}"' for name in sorted(clash[1]))
            raise ProgramError(
                f"the program uses {few(self._used)}, whose settings cannot be copied. "
                f"The nodes do not run this: {clash[0]}. {advice}. If it sets "
                f"nothing that the program depends on, say so: {PER_PROCESS} = [{listed}]."
            )

    def _family(self, library: str) -> libraries.Family:
        if library not in self._families:
            self._families[library] = libraries.family_of(library, self._declared)
        return self._families[library]
