"""Lets an edit take effect at a resume, or refuses it. See journal/a-drivers-state.md.

A variable is edited if both its first value and the lines that lead to it are others. So the time
of day is no edit. Only constants and functions take effect, unless the set-up has used them.
"""

import enum
import functools
import io
import os
import pickle
import sys
import threading
from collections.abc import Callable, Iterator, Mapping
from pathlib import PurePath
from types import BuiltinFunctionType, CodeType, FrameType, FunctionType, ModuleType
from typing import Any, NamedTuple

import xxhash
from msgspec import Struct

import lockstep
from lockstep import ProgramError
from lockstep.apps.drivers import set_up, statements
from lockstep.apps.drivers.state import own_code, streams
from lockstep.apps.drivers.state.anchors import cells_of, contents_of
from lockstep.apps.drivers.state.own_code import MAIN, OwnCode
from lockstep.apps.drivers.state.places import Places

ARGUMENTS = "(arguments)"
"""In place of a module, for what a factory or `functools.partial` has given the driver."""
_IS_A_FUNCTION = 1  # CO_OPTIMIZED, which the body of a module or a class lacks.


class Record(Struct):
    """How a start has found the program."""

    bundle: str = ""
    variables: dict[str, dict[str, tuple[str, str]]] = {}  # By module: digests of value and lines.
    used: dict[str, str] = {}  # Digests of what the set-up has run or read.
    calls: dict[str, str] = {}  # Of those at the top of each module.


class Edit(NamedTuple):
    module: str
    name: str

    def __str__(self) -> str:
        return self.name if self.module in (MAIN, ARGUMENTS) else f"{self.module}.{self.name}"


class Watch:
    """Make it before the set-up."""

    def __init__(self, main: Callable[..., Any], own: OwnCode, places: Places) -> None:
        self._main, self._own, self._places = main, own, places
        self._bundle = lockstep.unzipped_bundle()
        self.record = Record(self._bundle.folder.name if self._bundle.folder else "")
        self.loaded: dict[str, dict[str, Any]] = {}
        """The variables of each module, as its import left them."""
        self.called: dict[CodeType, dict[str, Any]] = {}
        self._names = {each for each in set_up.words_before_loop(main) if isinstance(each, str)}
        self._opened: set[str] | None = set()
        modules = own.modules()
        self._sources = {name: _statements_of(each, own) for name, each in modules.items()}
        self._first = [each for found in self._sources.values() for each in found or ()]
        for name, variables in modules.items():
            self._note_module(name, variables, self._first)
        self._sources[ARGUMENTS] = None
        self._note_module(ARGUMENTS, _arguments_of(main), [])
        sys.meta_path.insert(0, own_code.ImportWatch(self._note_import))
        sys.addaudithook(self._note_file)

    def begin(self) -> None:
        self._earlier = sys.getprofile()
        sys.setprofile(self._note_call)
        threading.setprofile(self._note_call)
        os.register_at_fork(after_in_child=self.end)

    def end(self) -> None:
        if sys.getprofile() == self._note_call:
            sys.setprofile(self._earlier)
            threading.setprofile(None)

    def end_set_up(self, read: set[str], objects: list[Any]) -> None:
        """The engine has `read` those files. Of the `objects`, compiled functions may have run."""
        for each in objects:
            if (inner := own_code.wrapped_by(each)) and getattr(each, "signatures", None):
                self.called[inner.__code__] = inner.__globals__
        used = {"the lines before the loop": set_up.exact_digest_before_loop(self._main)}
        for code, variables in sorted(
            self.called.copy().items(), key=lambda e: e[0].co_firstlineno
        ):
            module = self._own.module_of(variables)
            if (
                module is not None
                and (code.co_flags & _IS_A_FUNCTION or "<locals>" in code.co_qualname)
                and code != self._own.main.__code__
            ):
                name = f"{Edit(module, code.co_qualname)}()"
                used[name] = used.get(name, "") + set_up.exact_digest(code)
                self._names |= {*code.co_names}
        opened, self._opened = {*map(os.path.basename, {*(self._opened or ()), *read})}, None
        inputs = {n: e for n, e in self._bundle.digests.items() if PurePath(n).name in opened}
        self.record.used = used | {f"the file {name}": each for name, each in inputs.items()}

    def edits_since(self, saved: Record, changed: Mapping[Edit, bool]) -> list[Edit]:
        """Those that take effect. `changed` says whether the run has set each saved variable."""
        now = self.record
        if saved.bundle == now.bundle:
            return []
        used = [name for name, each in now.used.items() if saved.used.get(name, each) != each]
        modules = {MAIN, *(each.module for each in changed)} & saved.calls.keys() & now.calls.keys()
        used += [
            f"a call at the top of {name or 'its file'}"
            for name in sorted(modules)
            if saved.calls[name] != now.calls[name]
        ]
        edits, held = [*self._edited(saved)], list[str]()
        for edit in edits:
            value = self.loaded[edit.module].get(edit.name)
            functions = own_code.functions_in(value)
            if any(each.__code__ in self.called for each in functions):
                used.append(f"a default of {edit}()")
            elif edit.module == ARGUMENTS or self._is_used(edit.name, functions):
                used.append(str(edit))
            elif _owner_of(edit) in changed and (changed.get(edit) or not self._is_fixed(value)):
                held.append(str(edit))
        if used:
            raise ProgramError(
                f"the set-up uses {', '.join(used)}, which has changed, and the saved step "
                "would undo that. Take the change back, or make it in the loop"
            )
        if held:
            raise ProgramError(
                f"{', '.join(held)} has changed, but the saved step has its own. Take the "
                "change back, and make it in the loop or under a new name"
            )
        return edits + [
            Edit(module, name)
            for module, before in saved.variables.items()
            for name in before.keys() - now.variables.get(module, before).keys()
        ]

    def _is_used(self, name: str, functions: list[FunctionType]) -> bool:
        """The set-up may hold a function that is edited, but not one that is no longer chosen."""
        if any(self._own.has(e) and name.rpartition(".")[2] == e.__name__ for e in functions):
            return False
        programs = (each.names for each in self._first if each.calls & {"for_ase", "for_lammps"})
        may_read_any = self._names & own_code.ANY_GLOBAL and not any(name in e for e in programs)
        return name in self._names or bool(may_read_any)

    def _edited(self, saved: Record) -> Iterator[Edit]:
        for module, variables in self.record.variables.items():
            for name, digests in variables.items():
                before = saved.variables.get(module, {}).get(name, digests)
                if before[0] != digests[0] and before[1] != digests[1]:
                    yield Edit(module, name)

    def _is_fixed(self, value: Any) -> bool:
        """Whether no step can have changed it."""
        if functions := own_code.functions_in(value):
            held = [e for each in functions if self._own.has(each) for e in _held_by(each)]
            return all(isinstance(e, type) or self._is_fixed(e) for e in held if e is not value)
        if isinstance(value, type):
            return not self._own.has(value)
        return set_up.is_constant(value) or isinstance(value, ModuleType | BuiltinFunctionType)

    def _note_module(self, module: str, variables: dict[str, Any], lines: list[Any]) -> None:
        found = {n: each for n, each in variables.items() if not n.startswith("__")}
        for name, kind in [*found.items()]:
            if issubclass(type(kind), type) and self._own.has(kind):
                found |= {
                    f"{name}.{n}": e for n, e in vars(kind).items() if own_code.functions_in(e)
                }
        self.loaded[module] = found
        if not self.record.bundle:  # An inline run is not resumed.
            return
        digests = [
            e for name, e in sorted(self._bundle.digests.items()) if not name.endswith(".py")
        ]
        inputs = set_up.short(repr(digests), 0)
        source = self._sources[module]

        digest_of = statements.origins_in(lines)

        def origin_of(name: str) -> str:
            return self.record.bundle if source is None else f"{digest_of(name)} {inputs}"

        self.record.variables[module] = {
            name: (_digest_of(each, self._own, self._places), origin_of(name.partition(".")[0]))
            for name, each in found.items()
        }
        calls = statements.calls_among(source or [])
        texts, names = statements.texts_and_names(calls, lines)
        self.record.calls[module] = set_up.short(repr(texts), 0)
        self._names |= names

    def _note_import(self, module: ModuleType) -> None:
        self._sources[module.__name__] = source = _statements_of(vars(module), self._own)
        self._note_module(module.__name__, vars(module), self._first + (source or []))

    def _note_call(self, frame: FrameType, event: str, _: Any) -> None:
        if self._opened is None:  # In a thread that the set-up has started.
            sys.setprofile(None)
        elif event == "call":
            self.called[frame.f_code] = frame.f_globals

    def _note_file(self, event: str, arguments: tuple[Any, ...]) -> None:
        is_read = event == "open" and self._opened is not None and not isinstance(arguments[0], int)
        if is_read and self._opened is not None:
            self._opened.add(os.fsdecode(arguments[0]))


class _Fingerprint(pickle.Pickler):
    """Code counts by its name, and what cannot be pickled by its class."""

    def __init__(self, output: Any, own: OwnCode, places: Places) -> None:
        super().__init__(output, protocol=4)
        self._own, self._places = own, places

    def persistent_id(self, value: Any) -> Any:
        is_text = issubclass(type(value), str | PurePath)
        return self._places.lasting(str(value)).encode(errors="replace") if is_text else None

    def reducer_override(self, value: Any) -> Any:
        kind = type(value)
        if value is list:
            return NotImplemented
        if functions := own_code.functions_in(value):
            held = [each for e in functions if self._own.has(e) for each in _held_by(e)]
            return list, (), None, iter([[each.__qualname__ for each in functions], *held])
        if issubclass(kind, type | ModuleType):
            return list, ([value.__name__],)
        if issubclass(kind, enum.Enum):
            return list, ([value.name, value.value],)
        if not (own_code.is_lockstep_s(value) or streams.is_file(value)):
            try:
                reduced = value.__reduce_ex__(4)
            except Exception:  # Each library has its own.
                return list, ([kind.__name__],)
            if isinstance(reduced, str):
                return list, ([reduced],)
            parts = [[*e] if isinstance(e, Iterator) else e for e in reduced[1:5]]
            return list, (), None, iter([kind.__name__, *parts])
        return list, ([kind.__name__],)


class _Hash(io.RawIOBase):
    def __init__(self) -> None:
        self.hash = xxhash.xxh3_64()

    def write(self, data: Any) -> int:
        self.hash.update(data)
        return len(data)


def _digest_of(value: Any, own: OwnCode, places: Places) -> str:
    if issubclass(type(value), type) and own.has(value):
        more = [vars(value).get(name) for name in ("_member_map_", "_field_defaults", "_fields")]
        value = value.__name__, value.__bases__, own_code.data_of(value), more
    try:
        _Fingerprint(output := _Hash(), own, places).dump(value)
    except RecursionError:
        return os.urandom(8).hex()
    return output.hash.hexdigest()


def _held_by(function: FunctionType) -> list[Any]:
    cells = [each for cell in cells_of(function).values() for each in contents_of(cell)]
    return [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values(), *cells]


def _owner_of(edit: Edit) -> Edit:
    """A method's is its class."""
    return edit._replace(name=edit.name.partition(".")[0])


def _arguments_of(main: Callable[..., Any]) -> dict[str, Any]:
    found: dict[str, Any] = {}
    while isinstance(main, functools.partial):
        found, main = main.keywords | {"arguments": main.args} | found, main.func
    function = set_up.function_of(main)
    found |= {name: e for name, cell in cells_of(function).items() for e in contents_of(cell)}
    return found | {"defaults": (function.__defaults__, function.__kwdefaults__)}


def _statements_of(variables: dict[str, Any], own: OwnCode) -> list[statements.Statement] | None:
    """None for a script's functions, which have come as a pickle."""
    is_loaded = own_code.variables_of(name := variables.get("__name__", "")) is variables
    if is_loaded and name != "__main__" and os.access(variables.get("__file__") or "", os.R_OK):
        return statements.statements_in(variables["__file__"], own.main.__name__)
    return None
