"""Makes the bindings that a rehearsal asks for, with md's readers and its checks."""

import functools
import re
import shlex
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path, PurePath
from typing import Any

import numpy as np
import xxhash
from numba import types

from lockstep import ProgramError
from lockstep.apps.kernels.kernel import Kernel, Reals
from lockstep.apps.lammps import image
from lockstep.apps.lammps.vectorised import libraries
from lockstep.apps.lammps.vectorised.bindings import (
    CHARGED,
    LEARNED,
    Argument,
    Binding,
    Catalogue,
    Style,
    Table,
)
from lockstep.apps.md.forces import eam
from lockstep.apps.md.forces.learned import bond_code, layout
from lockstep.apps.md.forces.learned import styles as learned
from lockstep.apps.md.forces.learned.model import Unsupported
from lockstep.apps.md.forces.pair_style.commands import Commands
from lockstep.apps.md.forces.pair_style.engine import PairStyle
from lockstep.apps.md.forces.vectorised import MISFITS, Vectorised, lanes, stand_ins

_BINDINGS_MAX = 32  # Each takes a second. A loop over a coefficient may have thousands.
_TOLERANCE, _SPLINES_TOLERANCE = 1e-7, 1e-4  # LAMMPS's ACE interpolates its radial functions.
_BY_PAIRS = ("eam", "zbl")  # The others have one line for all types.
_MISFIT = "a variant that the kernel lacks"


class Maker:
    """It has the methods by which `StandIns` uses a catalogue, and fills one as they are called."""

    def __init__(self, instance: image.Instance, catalogue: Catalogue) -> None:
        self._instance, self._catalogue = instance, catalogue
        self._contents: dict[str, bytes] = {}

    def get_plugin(self, names: Sequence[str]) -> bytes:
        made = self._catalogue
        made.charged = sorted({*made.charged, *filter(CHARGED.__contains__, names)})
        if not (made.plugin or made.lacking):
            try:
                if not image.has_avx2():
                    raise ProgramError("the kernels need a processor with AVX2")
                made.plugin = libraries.plugin(self._instance.lammps)
            except ProgramError as error:
                made.lacking = " ".join(str(error).split())
        for name in () if made.plugin else (each for each in names if each in LEARNED):
            if not self._instance.lammps.has_style("pair", name):
                raise ProgramError(
                    f"this LAMMPS has no `pair_style {name}`, and Lockstep's own cannot be built: "
                    f"{made.lacking}"
                )
        return made.plugin

    def note_files(self, paths: Mapping[str, Path]) -> None:
        self._contents |= {digest: path.read_bytes() for digest, path in paths.items()}

    def get(self, key: str) -> tuple[Binding, bytes] | str:
        made, style = self._catalogue, Style.read(key)
        if key not in made.bindings and (len(made.bindings) < _BINDINGS_MAX or not style.is_stock):
            try:
                with tempfile.TemporaryDirectory() as folder:
                    binding, code = _make(style, self._write(style, Path(folder)))
                made.bindings[key], made.libraries[binding.library] = binding, code
            except (Unsupported, *MISFITS) as error:
                why = str(error) if isinstance(error, Unsupported | ProgramError) else _MISFIT
                made.bindings[key] = why.splitlines()[0].replace(f"{folder}/", "")
        return made.get(key)

    def _write(self, style: Style, folder: Path) -> dict[str, Path]:
        """Each file as it was when LAMMPS read it."""
        if len(files := dict(style.files)) < len({*style.files}):
            raise Unsupported("a file that has changed between two commands")
        paths = {}
        for name, digest in files.items():
            paths[name] = path = folder / PurePath(name).name
            while path.exists():
                paths[name] = path = folder / f"_{path.name}"
            path.write_bytes(self._contents[digest])
        return paths


def _make(style: Style, paths: dict[str, Path]) -> tuple[Binding, bytes]:
    if style.name in LEARNED:
        return _learned(style, paths)
    if style.units not in ("metal", "real", "lj"):  # The checks have no scale for others.
        raise Unsupported(f"{style.units} units")
    name = style.name
    lines = _for_all_types(name, style.coefficients, style.types)
    words, *lines = ([str(paths.get(w, w)) for w in e] for e in ([name, *style.options], *lines))
    whole = PairStyle(
        Commands(shlex.join(words), [*map(shlex.join, lines)], None), style.types, style.units
    )
    if name.startswith("eam"):
        _, potential = next(stand_ins.of(whole), (None, None))
        if not isinstance(potential, eam.EmbeddedAtom):
            raise Unsupported(_MISFIT)
        terms, density_max = potential.unrounded()
        cutoffs = np.full((style.types, style.types), potential.cutoff)
        return _binding(terms, cutoffs, _TOLERANCE, density_max=density_max)
    if not (parts := Vectorised(whole).parts.get(name)):
        raise Unsupported(_MISFIT)
    cutoffs = functools.reduce(np.maximum, (each.cutoffs for each in parts))
    return _binding([*map(_term_of, parts)], cutoffs, _TOLERANCE)


def _for_all_types(name: str, lines: list[list[str]], types: int) -> list[list[str]]:
    """Within a hybrid it may lack some. They get another's numbers, and LAMMPS never lists them."""
    if name in _BY_PAIRS:
        words = lines[-1][2:3] * 2 if name == "zbl" else lines[-1][2:]  # One type has one charge.
        return [[str(kind), str(kind), *words] for kind in range(1, types + 1)] + lines
    words, labels = lines[-1][:-types], lines[-1][-types:]
    known = next((each for each in labels if each != "NULL"), "NULL")
    return [[*words, *(known if each == "NULL" else each for each in labels)]]


def _learned(style: Style, paths: dict[str, Path]) -> tuple[Binding, bytes]:
    if style.units != "metal":
        raise Unsupported(f"{style.units} units")

    def placed(word: str) -> str:
        key, sign, name = ("", "", word) if word in paths else word.rpartition("=")
        if name not in paths and ("." in name or key == "load_from"):
            raise ProgramError(f"the potential file {name} does not exist")
        return f"{key}{sign}{paths.get(name, name)}"

    for path in paths.values() if style.name == "mlip" else ():
        text = path.read_text("latin-1")
        text = re.sub(r"(?m)(?<=^mtp-filename)\s+(\S+)", lambda at: f" {placed(at[1])}", text)
        path.write_text(text, "latin-1")
    options, words = ([*map(placed, each)] for each in (style.options, style.coefficients[-1][2:]))
    terms = learned.read(style.name, options, words, style.types, is_in_a_script=True).terms
    shapes = dict.fromkeys(terms.shapes)
    called = {bond_code.address_of(each): bond_code.kernel_for(each) for each in shapes}
    tolerance = _SPLINES_TOLERANCE if style.name == "pace" else _TOLERANCE
    return _binding([_term_of(terms)], terms.cutoffs, tolerance, called=called)


_Term = tuple[Kernel[..., Any], int, tuple[Any, ...]]
"""A kernel, how many of its arguments come before those that are bound, and those."""


def _term_of(terms: lanes.Terms) -> _Term:
    return terms.kernel, 4, (lanes.limits(terms.cutoffs), 0.0, *terms.tables)


def _binding(
    terms: Sequence[_Term],
    cutoffs: Reals,
    tolerance: float,
    density_max: float = 0.0,
    called: Mapping[int, Kernel[..., Any]] = {},
) -> tuple[Binding, bytes]:
    """The kernels find those that are `called` by their addresses, in a table of words."""
    code = libraries.of_kernels([*(kernel for kernel, _, _ in terms), *called.values()])
    numbers = {address: number for number, address in enumerate(called, len(terms))}

    def argument(value: Any, kind: Any) -> Argument:
        if not isinstance(kind, types.Array):
            return float(value) if kind == types.float64 else int(value)
        assert (value.ndim, value.dtype.name) == (kind.ndim, kind.dtype.name)
        links = {}
        if value.dtype == np.int64 and value.ndim == 3 and numbers:
            value, width = value.copy(), value.shape[2]
            addresses = enumerate(value[..., layout.CODE].ravel().tolist())
            links = {at * width + layout.CODE: numbers[each] for at, each in addresses if each}
            value[..., layout.CODE] = 0
        return Table(value.tobytes(), value.shape, links)

    bound = [
        [*map(argument, given, kernel.compiled().signature.args[skipped:])]
        for kernel, skipped, given in terms
    ]
    name = xxhash.xxh3_128_hexdigest(code)
    return Binding(name, bound, cutoffs.ravel().tolist(), tolerance, float(density_max)), code
