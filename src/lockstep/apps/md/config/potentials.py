"""Chooses the potential that the run file and the input ask for."""

import contextlib
import dataclasses
import itertools
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

import lockstep
from lockstep import ProgramError
from lockstep.apps.atoms.formats.source import Source
from lockstep.apps.atoms.periodic_table import by_mass, by_number
from lockstep.apps.kernels.kernel import Reals
from lockstep.apps.md.config import settings as keys
from lockstep.apps.md.config import split_check
from lockstep.apps.md.config.elements import Claims, number_types, real_elements
from lockstep.apps.md.forces import Chunks, Potential, eam_files
from lockstep.apps.md.forces.custom import CustomPair, find_function
from lockstep.apps.md.forces.eam import EmbeddedAtom
from lockstep.apps.md.forces.learned import Learned
from lockstep.apps.md.forces.learned import styles as learned
from lockstep.apps.md.forces.learned.model import Unsupported
from lockstep.apps.md.forces.lennard_jones import LennardJones
from lockstep.apps.md.forces.pair_style.commands import Commands, find_file
from lockstep.apps.md.forces.pair_style.engine import PairStyle
from lockstep.apps.md.forces.user import BUNDLED, UserPotential
from lockstep.apps.md.forces.vectorised import Vectorised, stand_ins

_CUTOFF_SIGMAS = 2.5
_BY_PAIRS = {"pair style's lists": "of pairs"}
_LEARNED = {"learned potential's code": "md's own"}


class Choice(NamedTuple):
    potential: Potential
    description: str
    files: list[Path]
    claims: Claims
    corrected: tuple[tuple[tuple[int, int, int], str], ...] = ()
    """What `upgrade` has to say about it."""
    identity: Mapping[str, str] = {}


def choose(settings: keys.Settings, source: Source, units: str) -> Choice:
    """Also numbers the types of an input that only names them."""
    choice = _in_double_precision(settings, source, units)
    if settings.precision != "mixed":
        return choice
    split_check.mix_precision(choice.potential, source.types, units)
    return choice._replace(description=f"{choice.description} in mixed precision")


def _in_double_precision(settings: keys.Settings, source: Source, units: str) -> Choice:
    given = {"an EAM file": settings.eam, "a pair_style": settings.pair_style}
    for what, value in (given | {"a [potential]": settings.potential}).items():
        if value is not None and settings.cutoff is not None:
            raise ProgramError(f"{what} has its own cutoff, so remove cutoff from the run file")
    if settings.pair_style is not None:
        return _pair_style(settings, source, units)
    if settings.eam is not None:
        return _eam(settings, source)
    if settings.potential is not None:
        with lockstep.noting_inputs():
            users = UserPotential(settings.potential)
            if users.name not in BUNDLED:
                split_check.check(users, source.types, units)
        claims = Claims(by_number=users.name not in BUNDLED)
        choice = Choice(users, users.name, _file_of(users.name), claims)
        if users.name in BUNDLED:
            fault = (0, 4, 0), "single atoms' energies were not those of LAMMPS"
            choice = choice._replace(corrected=(fault,))
    elif settings.force is not None:
        if settings.cutoff is None:
            raise ProgramError("a force function needs a cutoff in the run file")
        with lockstep.noting_inputs():
            pair = CustomPair(find_function(settings.force), settings.cutoff)
            pair.rehearse(source.types)
        claims = Claims(by_number=pair.is_typed)
        choice = Choice(pair, settings.force, _file_of(settings.force), claims)
    else:
        _refuse_default_for_elements(settings, source)
        table = settings.lj or keys.LennardJones()
        listed = any(isinstance(each, tuple) for each in (table.epsilon, table.sigma))
        claims = Claims(by_number=listed or bool(table.pairs))
        choice = Choice(_lennard_jones(settings, source, units), "Lennard-Jones", [], claims)
    number_types(settings, source, choice.claims)
    return choice


def _file_of(reference: str) -> list[Path]:
    file = reference.rpartition(":")[0]
    return [lockstep.input_file(file, with_imports=True)] if file else []


def _refuse_default_for_elements(settings: keys.Settings, source: Source) -> None:
    chosen = settings.lj is not None or source.pair_style or "lj" in (settings.units, source.units)
    if not chosen and (found := real_elements(source)):
        raise ProgramError(
            f"the atoms are {', '.join(dict.fromkeys(found))}, so choose a potential for them in "
            "the run file, such as eam or pair_style. For Lennard-Jones in reduced units, set "
            'units = "lj"'
        )


def _pair_style(settings: keys.Settings, source: Source, units: str) -> Choice:
    assert settings.pair_style is not None and settings.pair_coeff is not None
    lines = settings.pair_coeff
    lines = tuple(filter(str.strip, lines.splitlines())) if isinstance(lines, str) else lines
    given = Commands(settings.pair_style, lines, settings.pair_modify)
    # A run that began with LAMMPS's code keeps it, and so its digits.
    may_be_ours = _LEARNED.items() <= (lockstep.earlier_identity() or _LEARNED).items()
    if given.parts.isdisjoint(learned.NAMES) or settings.vectorised is False or not may_be_ours:
        return _of_lammps(settings, source, units, given)
    try:
        return _learned(settings, source, units, given)
    except Unsupported as what:
        if lockstep.earlier_identity():
            raise ProgramError(f"md has no kernel for {what}") from None
        try:
            choice = _of_lammps(settings, source, units, given)
        except ProgramError as error:
            raise ProgramError(f"md has no kernel for {what}, and {error}") from None
        return choice._replace(description=f"{choice.description} (md has no kernel for {what})")


def _learned(settings: keys.Settings, source: Source, units: str, given: Commands) -> Choice:
    claims = Claims("pair_coeff", given.labels(source.types))
    number_types(settings, source, claims)
    found = learned.find(given.numbered(source.type_names), source.types, units)
    names = [name for name in learned.NAMES if name in given.parts]
    rest = None
    if found.rest:
        style = PairStyle(found.rest, source.types, units)
        if (found.pairs & ~style.pairs_of(learned.STAND_IN)).any():
            raise Unsupported(learned.TAKEN)
        rest, vectorised = _by_atoms(style, source.types, units)
        names, claims = names + vectorised, dataclasses.replace(claims, masses=style.masses)
    files = given.files | {name: path for part in found.parts for name, path in part.files.items()}
    description = f"pair_style {' '.join(given.style)} with {', '.join(files)}"
    description += f" ({', '.join(names)} vectorised)"
    potential = Learned(found.parts, rest)
    return Choice(potential, description, [*files.values()], claims, identity=_LEARNED)


def _by_atoms(style: PairStyle, types: int, units: str) -> tuple[Potential, list[str]]:
    """With the names of the parts that are vectorised."""
    if (faster := Vectorised(style)).parts:
        with contextlib.suppress(ProgramError):
            split_check.check(style, types, units, faster)
            return faster, [*faster.parts]
    if not style.try_by_atoms():
        raise Unsupported("a hybrid whose other parts cannot be computed atom by atom")
    split_check.check(style, types, units)
    return style, []


def _of_lammps(settings: keys.Settings, source: Source, units: str, given: Commands) -> Choice:
    labels, commands = given.labels(source.types), given.numbered(source.type_names)
    try:
        potential = PairStyle(commands, source.types, units)
    except UnicodeDecodeError:  # LAMMPS has cut its error message inside a character.
        words = itertools.chain(given.style, *given.coefficients)
        odd = next((w for w in words if not w.isascii() and w not in given.files), given.name)
        raise ProgramError(f"LAMMPS knows no style, keyword or file {odd!r}") from None
    claims = Claims("pair_coeff", labels, potential.masses, given.tells_types_by_number)
    number_types(settings, source, claims)
    if (renumbered := given.numbered(source.type_names)).coefficients != commands.coefficients:
        potential = PairStyle(renumbered, source.types, units)
        claims = dataclasses.replace(claims, masses=potential.masses)
    description = f"pair_style {' '.join(given.style)}"
    description += f" with {', '.join(given.files)}" if given.files else ""
    is_modified = "compute" in (settings.pair_modify or "").split()
    is_modified |= not {"hybrid/scaled", "shift", "threebody"}.isdisjoint(given.style)
    corrected = (
        ((0, 4, 0), "a factor or a keyword of the pair style could be ignored"),
    ) * is_modified
    choice = Choice(potential, description, [*given.files.values()], claims, corrected)
    # Stored identities have this entry or lack it, though nothing depends on it now.
    by_pairs = _BY_PAIRS.items() <= (lockstep.earlier_identity() or _BY_PAIRS).items()
    for names, faster in () if settings.vectorised is False else stand_ins.of(potential):
        with contextlib.suppress(ProgramError):  # An option that only LAMMPS's code has, perhaps.
            split_check.check(potential, source.types, units, faster)
            description += f" ({', '.join(names)} vectorised)"
            identity = _BY_PAIRS if by_pairs and faster.chunks is Chunks.PAIRS else {}
            return choice._replace(potential=faster, description=description, identity=identity)
    split_check.check(potential, source.types, units)
    return choice


def _lennard_jones(settings: keys.Settings, source: Source, units: str) -> LennardJones:
    table, count = settings.lj or keys.LennardJones(), source.types
    given = {pair.types: [pair.epsilon, pair.sigma, pair.cutoff] for pair in table.pairs}
    if not table.has_coefficients:
        if source.pair_style not in (None, "lj/cut"):
            raise ProgramError(
                f"{settings.input} has coefficients for the pair style {source.pair_style}, which "
                "is not supported; choose a potential in the run file"
            )
        given = {types: [*values, None][:3] for types, values in source.pair_coefficients.items()}
    epsilons, sigmas = (
        _per_type("epsilon", table.epsilon, count),
        _per_type("sigma", table.sigma, count),
    )
    for (a, b), (epsilon, sigma, _) in given.items():
        if max(a, b) > count:
            raise ProgramError(f"lj.pairs names type {max(a, b)}, but there are {count} types")
        if a == b:
            epsilons[a - 1], sigmas[a - 1] = epsilon, sigma
    if units != "lj" and np.isnan([epsilons, sigmas]).any():
        raise ProgramError(f"in {units} units, choose a potential, or [lj] with epsilon and sigma")
    epsilons, sigmas = np.nan_to_num([epsilons, sigmas], nan=1.0)

    def mixed(values: Reals, rule: str) -> Reals:
        across = values[:, None]
        return np.sqrt(across * values) if rule == "geometric" else (across + values) / 2

    def with_default(largest: float) -> LennardJones:
        cutoffs = np.full(count, settings.cutoff or _CUTOFF_SIGMAS * (largest or 1))
        for (a, b), (*_, cutoff) in given.items():
            cutoffs[a - 1] = cutoff if a == b and cutoff else cutoffs[a - 1]
        matrices = [
            mixed(epsilons, "geometric"),
            mixed(sigmas, table.mix),
            mixed(cutoffs, table.mix),
        ]
        for types, (epsilon, sigma, cutoff) in given.items():
            values = (epsilon, sigma, cutoff or settings.cutoff)
            for (a, b), (matrix, value) in itertools.product(
                (types, types[::-1]), zip(matrices, values, strict=True)
            ):
                if value is not None:
                    matrix[a - 1, b - 1] = value
        return LennardJones(*matrices)

    # Until 0.3.0 only like pairs counted, and a run keeps the cutoff that it began with.
    of_like = with_default(sigmas.max())
    if float(lockstep.earlier_identity().get("cutoff", 0)) == of_like.cutoff:
        return of_like
    return with_default(max([sigmas.max(), *(sigma or 0 for _, sigma, _ in given.values())]))


def _per_type(key: str, values: float | tuple[float, ...] | None, count: int) -> Reals:
    if isinstance(values, tuple) and len(values) != count:
        raise ProgramError(f"lj.{key} lists {len(values)} values for {count} types")
    return np.full(count, np.nan if values is None else values, float)


def _eam_file(name: str) -> Path:
    with contextlib.suppress(ProgramError):  # Without LAMMPS, the file must be the user's.
        if found := find_file(name):
            return found
    return lockstep.input_file(name)


def _eam(settings: keys.Settings, source: Source) -> Choice:
    assert settings.eam is not None
    files = [settings.eam] if isinstance(settings.eam, str) else [*settings.eam]
    paths = [*map(_eam_file, files)]
    parts = [*map(eam_files.read_file, paths, files)]
    kinds = range(1, source.types + 1)
    if not any(part.elements for part in parts):
        if len(parts) != source.types:
            raise ProgramError(f"eam needs a funcfl file for each of the {source.types} types")
        tables, elements = eam_files.combine(parts), list(range(source.types))
        # The header's atomic number is often a dummy, so the mass comes first.
        found = [by_mass(part.masses[0]) or by_number(part.atomic_number) for part in parts]
        labels = {kind: name for kind, name in enumerate(found, 1) if name}
        claims = Claims("eam", labels, dict(enumerate(tables.masses, 1)))
        number_types(settings, source, claims)
    elif len(parts) > 1:
        raise ProgramError("eam takes one setfl file, or a funcfl file for each type")
    else:
        [tables] = parts
        number_types(settings, source, Claims(by_number=False))
        names = source.type_names
        if not names and len(tables.elements) == 1:
            names = dict.fromkeys(kinds, tables.elements[0])
        for kind in kinds:
            if names.get(kind) not in tables.elements:
                raise ProgramError(
                    f"type {names.get(kind, kind)} is none of {', '.join(tables.elements)} in "
                    f"{files[0]}; give each type's element in type_names"
                )
        elements = [tables.elements.index(names[kind]) for kind in kinds]
        masses = {kind: tables.masses[element] for kind, element in enumerate(elements, 1)}
        claims = Claims("eam", names, masses)
    faults = {
        ((0, 4, 0), "the file's UNITS were ignored"): any(e.is_converted for e in parts),
        ((0, 8, 1), "spare values could shift the file's tables"): any(e.has_spares for e in parts),
    }
    corrected = tuple(fault for fault, applies in faults.items() if applies)
    description = f"EAM from {', '.join(files)}"
    return Choice(EmbeddedAtom(tables, elements), description, paths, claims, corrected)
