"""Settles which element each type is, and its mass. Nothing is guessed.

The input, the run file and the potential may each say something about a type. What they say must
agree, and where it leaves the order of the types open, the run file is asked for `type_names`.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field

from lockstep import ProgramError
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.periodic_table import MASSES, by_label, by_mass
from lockstep.apps.md.config.settings import Settings


@dataclass(frozen=True)
class Claims:
    """What a potential says about the types, by their numbers."""

    who: str = "the potential"
    labels: Mapping[int, str] = field(default_factory=dict)
    masses: Mapping[int, float] = field(default_factory=dict)
    by_number: bool = True
    """Whether it tells types apart by their numbers."""

    @property
    def elements(self) -> dict[int, str]:
        labelled = {kind: by_label(label) for kind, label in self.labels.items()}
        return _elements_of(self.masses) | {kind: name for kind, name in labelled.items() if name}


def number_types(settings: Settings, source: Source, claims: Claims) -> None:
    """Gives their order to types that the input only names."""
    if source.numbered or settings.type_names is not None or source.types == 1:
        return
    groups = [each for stage in settings.all_stages for each in (stage.groups or {}).values()]
    if not (claims.by_number or settings.masses or any(each.types for each in groups)):
        return
    names, kinds = [*source.type_names.values()], range(1, source.types + 1)
    weighed, elements = _elements_of(dict(enumerate(settings.masses or (), 1))), claims.elements
    elements = {k: name for k, name in weighed.items() if name not in elements.values()} | elements
    order: dict[int, str | None] = {}
    for kind in kinds:
        if (label := claims.labels.get(kind)) in names:
            order[kind] = label
        elif kind in elements:
            fitting = [name for name in names if by_label(name) == elements[kind]]
            order[kind] = fitting[0] if len(fitting) == 1 else None
    left = [name for name in names if name not in order.values()]
    if len(left) == 1 and len(order) == len(names) - 1:
        order = {kind: order.get(kind, left[0]) for kind in kinds}
    if {*order.values()} == {*names}:
        source.name_types([str(order[kind]) for kind in kinds])
    elif order or claims.labels or (_are_elements(names) and not source.is_resumed):
        # Names such as A and B stay in alphabetical order, which is what they mean.
        listed = ", ".join(f'"{name}"' for name in names)
        raise ProgramError(
            f"{settings.input} names its atoms but does not number their types, and the run file "
            f"does not show which of {listed} is which type: list them in the order of the types' "
            "numbers, in type_names"
        )


def settle(
    settings: Settings, source: Source, claims: Claims, units: str
) -> tuple[tuple[str, ...], tuple[float, ...]]:
    """Each type's name and mass."""
    kinds = range(1, source.types + 1)
    labels = {kind: label for kind, label in claims.labels.items() if label.isalpha()}
    names = labels | claims.elements | source.type_names
    elements = {kind: element for kind, name in names.items() if (element := by_label(name))}
    if settings.masses is not None and len(settings.masses) != source.types:
        raise ProgramError(f"masses lists {len(settings.masses)} values for {source.types} types")
    # As in LAMMPS, a potential's masses replace those of a file. A branch keeps its parent's.
    given = dict(enumerate(settings.masses or (), 1))
    stated = given or (source.masses if source.is_snapshot else {})
    _check_names(settings, source, claims, stated)
    if not source.is_resumed:  # An earlier release may have let it begin.
        check_masses(str(settings.input), source.masses, elements)
        check_masses("the run file", given, elements)

    usual = {kind: MASSES[name] for kind, name in elements.items()}
    masses = dict.fromkeys(kinds, 1.0) if units == "lj" else usual
    masses |= source.masses | dict(claims.masses) | stated
    if missing := [kind for kind in kinds if kind not in masses]:
        raise ProgramError(
            f"nothing gives the mass of type {missing[0]}, so set masses in the run file, or name "
            "the elements in type_names"
        )
    return tuple(names.get(kind, str(kind)) for kind in kinds), tuple(masses[k] for k in kinds)


def real_elements(source: Source) -> list[str]:
    """Those that the input shows by name or by mass, unless it looks like reduced units."""
    masses, names = source.masses.values(), [*source.type_names.values()]
    if masses and all(mass == 1 for mass in masses):
        return []
    if _are_elements(names):
        return names
    weighed = [by_mass(mass) for mass in masses]
    is_real = all(weighed) and not all(float(mass).is_integer() for mass in masses)
    return [*map(str, weighed)] if is_real else []


def _are_elements(names: list[str]) -> bool:
    """A lone letter, as in A and B, is an element only among other elements."""
    found = [by_label(name) for name in names]
    return bool(names) and (all(found) or any(len(each or "") == 2 for each in found))


def _elements_of(masses: Mapping[int, float]) -> dict[int, str]:
    return {kind: name for kind, mass in masses.items() if (name := by_mass(mass))}


def _check_names(
    settings: Settings, source: Source, claims: Claims, stated: Mapping[int, float]
) -> None:
    theirs, advice = claims.elements, "put the potential's elements in the order of the types"
    ours = {kind: by_label(name) for kind, name in source.type_names.items()}
    if source.is_snapshot:
        ours = _elements_of(source.masses) | ours
    for kind, element in theirs.items():
        if (name := ours.get(kind)) in (None, element):
            continue
        if name not in theirs.values() and not _is_elsewhere(element, ours, theirs):
            # One element may stand in for another, if the run file says so and keeps its mass.
            has_mass = kind not in claims.masses or kind in stated
            if has_mass and (settings.type_names is not None or name in ("D", "T")):
                continue
            advice = "if that is meant, state both type_names and masses in the run file"
        raise ProgramError(
            f"type {kind} is named {name}, but {claims.who} makes it {element}; {advice}"
        )


def check_masses(who: str, masses: Mapping[int, float], elements: Mapping[int, str]) -> None:
    """A mass may be any isotope's or made up, but two types never have each other's by design."""
    weighed = weigh(masses, elements)
    weighed |= {kind: name for kind, name in elements.items() if _is_united(name, masses.get(kind))}
    unweighed = {element for kind, element in elements.items() if kind not in masses}
    for kind, element in elements.items():
        if weighed.get(kind, element) != element and (
            _is_elsewhere(element, weighed, elements) or weighed[kind] in unweighed
        ):
            raise ProgramError(
                f"type {kind} is {element}, but {who} gives it the mass of {weighed[kind]}; put "
                "the potential's elements, the masses and the types' names in one order"
            )


def _is_united(element: str, mass: float | None) -> bool:
    """A united atom includes its hydrogens, so CH2 weighs nearly as much as nitrogen."""
    if mass is None or element not in ("C", "N", "O", "S"):
        return False
    return any(abs(MASSES[element] + count * MASSES["H"] - mass) < 0.01 for count in range(1, 5))


def weigh(masses: Mapping[int, float], elements: Mapping[int, str]) -> dict[int, str]:
    """The elements that have these masses, with a preference for those of the run."""
    return _elements_of(masses) | _rounded(masses, elements)


def _rounded(masses: Mapping[int, float], elements: Mapping[int, str]) -> dict[int, str]:
    """The run's elements whose weights these may be without their decimals: at best their own."""
    found = {}
    for kind, mass in masses.items():
        if near := [name for name in elements.values() if abs(MASSES[name] - mass) < 1]:
            is_own = elements.get(kind) in near and by_mass(mass) not in near
            nearest = min(near, key=lambda name: abs(MASSES[name] - mass))
            found[kind] = elements[kind] if is_own else nearest
    return found


def _is_elsewhere(element: str, one: Mapping[int, str | None], other: Mapping[int, str]) -> bool:
    """Whether `one` has the element at a type where `other` does not."""
    return any(name == element != other.get(kind) for kind, name in one.items())
