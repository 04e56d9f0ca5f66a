"""A researcher's own functions of NumPy arrays, named in the run file as "file.py:function"."""

import functools
import importlib.util
import inspect
import linecache
import re
import runpy
import sys
from collections.abc import Callable, Container, Mapping
from types import ModuleType
from typing import Any

import numpy as np
import xxhash
from msgspec import Struct

import lockstep
from lockstep import ProgramError
from lockstep.apps.analysis import surroundings
from lockstep.apps.analysis.surroundings import Region
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels.exact_numpy import exact_numpy
from lockstep.apps.kernels.kernel import Array

PER_ATOM = (
    *(snapshot.IDS, snapshot.TYPES, snapshot.POSITIONS, snapshot.VELOCITIES, snapshot.IMAGES),
    *(snapshot.ENERGIES, "masses", "coordination", "cluster", "cluster_size", "displacement"),
    *(snapshot.FORCES, "structure", "centrosymmetry", "kinetic_energies", "stresses"),
)
CONSTANTS = ("origin", "lengths", "box_vectors", "periodic", "step", "timestep")
REGION = "region"
GATHERED_ATOMS_MAX = 10_000_000
_OFTEN_OWN = (snapshot.CHARGES, snapshot.MOLECULES, "box_vectors")
"""With a default, such a parameter may be a constant, such as the charge of each type."""

OF_A_DUMP = {"keep_snapshots": "asked_to_keep"}
OF_THE_PAST = OF_A_DUMP | {"run_ended": "asked_to_end"}
"""What a function asks of a live run is only a value where files are analysed."""

_NAMES_INPUTS = re.compile(r"\b(input_file|input_names|prepared_input)\(")


class Sent(Struct, forbid_unknown_fields=True):
    """A file of functions that came with a change of steering."""

    text: str
    replaces: str  # The digest of the text that the program then had, if any.


class Workshop:
    """What is the user's own: the files of functions, and the simulation's further arrays."""

    is_closed = False
    """The program has loaded, so no further file can be read."""

    texts: Mapping[str, str] = {}
    """Of the files. A closed workshop's tasks carry that of a function which no worker has."""

    renamed: Mapping[str, str] = {}
    """The names under which some values of the functions are published."""

    def __init__(self, arrays: Container[str], lacking: Mapping[str, str] | None = None) -> None:
        """`lacking` has the usual arrays that the atoms do not have, each with the reason."""
        self.arrays, self.lacking = arrays, lacking or {}
        self.measured: set[str] = set()  # The arrays of measurements that the user has turned on.
        self.files: dict[str, dict[str, Any]] = {}
        self.tasks: dict[str, tuple[Any, ...]] = {}  # By a function's reference.
        self.functions: list[UserFunction] = []

    def closed(self, sent: Mapping[str, Sent] | None = None) -> "Workshop":
        """A file that was `sent` holds until the program is given another than it has replaced."""
        other = Workshop(self.arrays, self.lacking)
        sent = {name: each for name, each in (sent or {}).items() if self._takes(name, each)}
        other.texts = {**self.texts, **{name: each.text for name, each in sent.items()}}
        other.files = {name: each for name, each in self.files.items() if name not in sent}
        other.tasks = {n: e for n, e in self.tasks.items() if n.rpartition(":")[0] not in sent}
        other.is_closed, other.renamed = True, self.renamed
        return other

    def _takes(self, file: str, sent: Sent) -> bool:
        """The program may have the file for another use, such as its force."""
        if (own := self.texts.get(file)) is None:
            return True
        return sent.text != own and sent.replaces == xxhash.xxh3_128_hexdigest(own.encode())

    def has(self, array: str) -> bool:
        return array in self.arrays or array in self.measured

    def find(self, file: str, name: str) -> Any:
        if self.is_closed and f"{file}:{name}" not in self.tasks:
            if file not in self.texts:
                raise ProgramError(f"the run has no file {file}, and none lies in this folder")
            if _NAMES_INPUTS.search(self.texts[file]):
                raise ProgramError(
                    f"{file} names an input, which only a loading program can. Resume the run "
                    f"with {file}:{name} in its run file"
                )
            return _names_in(file, self.texts[file]).get(name)
        if file not in self.files:
            self.files[file] = runpy.run_path(
                str(path := lockstep.input_file(file, may_change=True))
            )
            self.texts = {**self.texts, file: importlib.util.decode_source(path.read_bytes())}
        return self.files[file].get(name)


class _InText:
    """A function that travels as its file's text."""

    def __init__(self, file: str, text: str, name: str) -> None:
        self._file, self._text, self.__name__ = file, text, name

    def __call__(self, **arguments: Any) -> Any:
        return _names_in(self._file, self._text)[self.__name__](**arguments)


@functools.lru_cache(maxsize=64)
def _names_in(file: str, text: str) -> dict[str, Any]:
    shown = f"{file}, as steered"  # So that a traceback does not quote the program's own copy.
    linecache.cache[shown] = len(text), None, text.splitlines(keepends=True), shown
    module = sys.modules[shown] = ModuleType(shown)  # A dataclass looks for it.
    module.__file__ = file
    try:
        exec(compile(text, shown, "exec"), vars(module))
    finally:
        del sys.modules[shown]
    return vars(module)


class UserFunction:
    """Its parameters' names say which arrays it is given."""

    def __init__(self, key: str, reference: str, workshop: Workshop) -> None:
        file, _, self.name = reference.rpartition(":")
        if not file:
            raise ProgramError(f'analysis.{key} looks like "file.py:function", not {reference!r}')
        function = workshop.find(file, self.name)
        if not callable(function):
            raise ProgramError(f"analysis.{key}: {file} has no function {self.name!r}")
        self._reference, self.parameters, self._renamed = reference, [], workshop.renamed
        for name, parameter in inspect.signature(function).parameters.items():
            if name in PER_ATOM + CONSTANTS or workshop.has(name):
                has_default = all(parameter.default is not e for e in (None, parameter.empty))
                if name in _OFTEN_OWN and has_default:
                    raise ProgramError(
                        f"{reference} has a default for {name}, which the system's {name} would "
                        "replace; rename that parameter, or remove its default"
                    )
                self.parameters.append(name)
            elif parameter.default is parameter.empty:
                raise ProgramError(
                    f"{reference} has the parameter {name!r}; "
                    f"it can ask for {', '.join(PER_ATOM + CONSTANTS)}"
                )
        if reference not in workshop.tasks:
            if workshop.is_closed:
                function = _InText(file, workshop.texts[file], self.name)
            with lockstep.naming(reference):
                workshop.tasks[reference] = _tasks(_with_exact_numpy(function), reference)
        self._run, self._run_on_all, self._paint, self._add = workshop.tasks[reference]
        workshop.functions.append(self)

    def check_for_tilts(self) -> None:
        """One that knows only the lengths would take a tilted box's periodic images wrongly."""
        asked = {*self.parameters}
        has_places = not asked.isdisjoint((snapshot.POSITIONS, snapshot.IMAGES))
        if has_places and "lengths" in asked and "box_vectors" not in asked:
            raise ProgramError(
                f"the box is tilted, but {self._reference} asks only for its lengths. Give it the "
                "parameter box_vectors, whose rows are the box's edges"
            )

    def declare_per_atom(self, step: lockstep.AnalysisStep, values: Mapping[str, Any]) -> Any:
        """Its result for one partition's atoms."""
        with lockstep.naming(self.name):
            return self._declare(self._paint, step, values)

    def declare_measure(self, step: lockstep.AnalysisStep, values: Mapping[str, Any]) -> None:
        arrays, constants = self._arguments(values)
        pieces = step.gather((values[snapshot.IDS], arrays))
        step.publish_all(named(self.name, self._run_on_all(pieces, constants), self._renamed))

    def declare_total(self, step: lockstep.AnalysisStep, values: Mapping[str, Any]) -> None:
        with lockstep.naming(self.name):
            share = named(self.name, self._declare(self._add, step, values), self._renamed)
        step.publish_all(step.reduce(surroundings.add_totals, share))

    def _declare(self, tasks: Any, step: lockstep.AnalysisStep, values: Mapping[str, Any]) -> Any:
        arrays, constants = self._arguments(values)
        region: Region = values[REGION]
        with_surroundings, alone = tasks
        if region.grid.size == 1 or not region.reach:
            return self._run(**arrays, **constants)
        if snapshot.POSITIONS in arrays:
            return with_surroundings(surroundings.declare(step, region, arrays), region, constants)
        return alone(arrays, values[snapshot.IDS], constants)

    def _arguments(self, values: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
        arrays = {name: values[name] for name in self.parameters if name not in CONSTANTS}
        return arrays, {name: values[name] for name in CONSTANTS if name in self.parameters}


def _tasks(function: Callable[..., Any], reference: str) -> tuple[Any, ...]:
    around = functools.partial(_task_around, function=function, reference=reference)
    paint = around(surroundings.per_atom), around(surroundings.per_atom_alone)
    add = around(surroundings.share_of_total), around(surroundings.total_alone)
    return lockstep.task(function), lockstep.task(_on_all_atoms(function)), paint, add


def _with_exact_numpy(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function, updated=())
    def run(**arguments: Any) -> Any:
        with exact_numpy():
            return function(**arguments)

    return run


def _task_around(how: Callable[..., Any], function: Callable[..., Any], reference: str) -> Any:
    @functools.wraps(function)
    def run(*arguments: Any) -> Any:
        return how(function, reference, *arguments)

    with lockstep.naming(how.__name__):
        return lockstep.task(run)


def _on_all_atoms(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def run(pieces: list[tuple[Array, dict[str, Array]]], constants: dict[str, Any]) -> Any:
        order = np.argsort(np.concatenate([ids for ids, _ in pieces]))
        arrays = {
            name: np.concatenate([piece[name] for _, piece in pieces]).take(order, axis=0)
            for name in pieces[0][1]
        }
        return function(**arrays, **constants)

    return run


@lockstep.task
def named(name: str, result: Any, renamed: Mapping[str, str]) -> dict[str, Any]:
    values = result if isinstance(result, Mapping) else {name: result}
    return {renamed.get(key, key): each for key, each in values.items()}
