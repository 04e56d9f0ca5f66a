"""Saves the variables that a running function can reach, and gives them to a new call of it."""

import contextlib
import ctypes
import functools
import gc
import importlib
import io
import sys
from collections.abc import Collection, Iterator, Mapping
from types import CellType, CodeType, FrameType, FunctionType
from typing import Any, Protocol

import msgspec
from msgspec import Struct

from lockstep import ProgramError
from lockstep.apps.drivers import processes, set_up
from lockstep.apps.drivers.edits import Edit, Record, Watch
from lockstep.apps.drivers.state import caches, own_code
from lockstep.apps.drivers.state.anchors import Anchors, cells_of, contents_of, name_of
from lockstep.apps.drivers.state.codes import Codes
from lockstep.apps.drivers.state.libraries import Libraries
from lockstep.apps.drivers.state.own_code import MAIN, OwnCode
from lockstep.apps.drivers.state.pickling import Pickler
from lockstep.apps.drivers.state.places import Places
from lockstep.apps.drivers.state.unpickling import Gone, Reduced, Setting, Unpickler

_LOOKING = {"locals", "vars", "dir", "NameError", "UnboundLocalError"}
"""By these, a function can tell whether a variable has been deleted."""
_ANY_MEMBER = {"getattr", "vars", "__dict__"}
_LOCAL, _CELL, _LIBRARY, _ENGINE = "(local)", "(cell)", "(library)", "(engine)"
_UNSAVED = (
    "the variable `{}` cannot be saved: {}. Let each step make and delete it. If the set-up makes "
    "it, and later steps do not depend on what it has been through, call driver.made_anew() on it"
)


class Unsaved(ProgramError):
    pass


class Helper(Protocol):
    """The engine's part."""

    def reduce(self, value: Any) -> Reduced | None: ...

    def beside(self, met: Collection[int], codes: Collection[CodeType]) -> Any: ...

    def handles(self) -> list[Any]: ...


class Head(Struct):
    """What a resume must know before it makes any saved object."""

    program: Record
    modules: list[str]
    search: list[tuple[int, str]]  # What the driver has added to `sys.path`.
    paths: dict[str, str]
    roots: list[tuple[str, str, bool]] = []  # In the pickle's order: whether the run has set it.
    deleted: list[tuple[str, str]] = []


def head_of(saved: bytes) -> Head:
    return msgspec.msgpack.decode(saved, type=Head)


def import_as_before(head: Head, places: Places) -> None:
    """The modules that steps have imported. Their variables are about to be replaced."""
    for at, folder in head.search:
        if places.present(folder) not in sys.path:
            sys.path.insert(at, places.present(folder))
    for name in head.modules:
        with contextlib.suppress(ModuleNotFoundError):  # An edit may have done away with it.
            importlib.import_module(name)


class Variables:
    """Make it where the set-up ends."""

    def __init__(
        self,
        frame: FrameType,
        own: OwnCode,
        watch: Watch,
        libraries: Libraries,
        places: Places,
        made_anew: Mapping[str, Any],
        more: Mapping[str, Any],
        helper: Helper,
    ) -> None:
        self._frame, self._own, self._watch, self._libraries = frame, own, watch, libraries
        self._helper, cells = helper, _own_cells_of(frame) | cells_of(own.main)
        self._first_names = {*frame.f_locals}
        roots = {
            str(Edit(module, name)): each
            for module, variables in own.modules().items()
            for name, each in variables.items()
            if not name.startswith("__")
        }
        roots |= {f"{name} " if name in roots else name: e for name, e in frame.f_locals.items()}
        roots |= {f"{name} {_CELL}": each for name, each in cells.items()} | {_LOCAL: own.main}
        anew = [*made_anew.values(), *libraries.made_anew()]
        anchors = Anchors(roots | libraries.roots() | {**made_anew, **more}, own)
        (codes := Codes(own)).add(anchors.objects)
        ids = {id(each) for each in anew if id(each) in anchors.places}
        self.setting = Setting(own, anchors, codes, places, ids, helper.reduce, cells)
        self._known, self._tried = {*own.modules()}, set[tuple[str, str]]()

    def save(self) -> tuple[bytes, bytes]:
        """Returns the head and the pickle."""
        deleted = sorted(self._first_names - {*self._frame.f_locals})
        if deleted and _LOOKING & {*self._frame.f_code.co_names}:
            raise ProgramError(f"a resume would bring `{deleted[0]}` back: set it to None instead")
        modules, places = self._own.modules(), self.setting.places
        for name in modules.keys() - self._known:
            self._known.add(name)
            self.setting.codes.add(Anchors(modules[name], self._own).objects)
        head = Head(
            self._watch.record,
            [name for name in modules if name != MAIN],
            [(at, places.lasting(each)) for at, each in self._libraries.added_to_path()],
            {name: places.lasting(each) for name, each in self.setting.anchors.paths.items()},
        )
        pickler = Pickler(output := io.BytesIO(), self.setting)
        for module, name, value in self._roots(pickler, modules):
            try:
                pickler.dump(value)
            except ProgramError:
                raise
            except Exception as error:  # Each library has its own.
                label = Edit(module * (module in modules), name)
                raise Unsaved(_UNSAVED.format(label, error)) from None
            head.roots.append((module, name, not self._is_as_loaded(module, name, value)))
        for module, variables in modules.items():
            gone = self._watch.loaded.get(module, {}).keys() - variables.keys()
            head.deleted += [(module, name) for name in sorted(gone) if "." not in name]
        kinds = {(each.__module__, each.__qualname__) for each in pickler.kinds}
        if kinds - self._tried:  # Some objects can be pickled, and not opened again.
            self._tried |= kinds
            if said := processes.error_in_a_copy(lambda: self.rehearse(head, output.getvalue())):
                raise ProgramError(said)
        return msgspec.msgpack.encode(head), output.getvalue()

    def take_edits(self, head: Head) -> None:
        changed = {Edit(module, name): is_set for module, name, is_set in head.roots}
        self._edits = self._watch.edits_since(head.program, changed)
        self._edits = [each for each in self._edits if not changed.get(each)]
        values = [self._watch.loaded.get(module, {}).get(name) for module, name in self._edits]
        self.setting.edited_names = {each.name for each in self._edits}
        self.setting.edited = {id(e) for each in values for e in _functions_behind(each)}

    def rehearse(self, head: Head, saved: bytes) -> None:
        """Fills the set-up's objects, and leaves all else as it is."""
        unpickler = Unpickler(saved, self.setting, is_rehearsal=True)
        # Its copies must never be collected, or they would close what they share with others.
        self._rehearsed = unpickler, self._load(head, unpickler)

    def restore(self, head: Head, saved: bytes) -> Any:
        """Returns what the engine has saved beside them."""
        unpickler = Unpickler(saved, self.setting)
        beside, gone = self._put(head, self._load(head, unpickler)), unpickler.gone
        if unpickler.replaced:
            self._require_unshared(unpickler.replaced)
        del unpickler
        if gone:
            gc.collect()
        for each in gone:
            raise each.refusal()
        return beside

    def _require_unshared(self, replaced: list[Any]) -> None:
        anchors = self.setting.anchors
        anew = [each for each in anchors.objects if id(each) in self.setting.made_anew]
        held = anchors.all_within(anew + self._helper.handles())
        for each in (each for each in replaced if id(each) in held):
            raise ProgramError(
                f"`{name_of(anchors.places[id(each)])}` can only be restored as a copy, which an "
                "object that is made anew would not see. Keep it in a list, a dict or an array"
            )

    def _load(self, head: Head, unpickler: Unpickler) -> dict[Edit, Any]:
        self.setting.places.compare(head.paths, self.setting.anchors.paths)
        self._libraries.make_way()
        found = {}
        for module, name, _ in head.roots:
            try:
                found[Edit(module, name)] = unpickler.load()
            except ProgramError:
                raise
            except Exception as error:
                raise ProgramError(f"the variable `{name}` cannot be restored: {error}") from error
        for cached, entries in unpickler.caches:
            caches.refill(cached, entries)
        return found

    def _put(self, head: Head, found: dict[Edit, Any]) -> Any:
        modules = self._own.modules()
        for (module, name), value in found.items():
            is_kept = Edit(module, name) in self._edits or isinstance(value, Gone)
            if module in modules and not is_kept:
                modules[module][name] = value
        for module, name in head.deleted:
            modules.get(module, {}).pop(name, None)
        set_locals(
            self._frame,
            {n: e for (of, n), e in found.items() if of == _LOCAL and not isinstance(e, Gone)},
        )
        self._libraries.restore({n: e for (of, n), e in found.items() if of == _LIBRARY})
        lay_out(found[Edit(_ENGINE, "sets")])
        return found[Edit(_ENGINE, "atoms")]

    def _roots(
        self, pickler: Pickler, modules: Mapping[str, Any]
    ) -> Iterator[tuple[str, str, Any]]:
        """A global variable counts if code that has been met names it, or if the run has set it."""
        yield from ((_LOCAL, name, each) for name, each in sorted(self._frame.f_locals.items()))
        yield from ((_CELL, name, each) for name, each in self.setting.cells.items())
        yield from ((_LIBRARY, name, each) for name, each in self._libraries.state().items())
        pickler.codes[self._frame.f_code] = MAIN
        left = {
            (module, name): each
            for module, variables in modules.items()
            for name, each in variables.items()
            if not (name.startswith("__") or own_code.is_lockstep_s(each))
        }
        while True:
            words = {code: _words_in(code) for code in pickler.codes}
            names = set[str]().union(*words.values())
            whole = {
                module
                for code, module in pickler.codes.items()
                if words[code] & own_code.ANY_GLOBAL
            }
            whole |= pickler.modules if names & _ANY_MEMBER else set()
            due = [
                (module, name)
                for (module, name), each in left.items()
                if name in names or module in whole or not self._is_as_loaded(module, name, each)
            ]
            if not due:
                break
            yield from ((*each, left.pop(each)) for each in due)
        memo = pickler.memo.copy()
        for each in (each for each in pickler.lenders if id(each) in memo):
            raise Unsaved(
                f"an array and a {type(each).__name__} share their memory: copy one of them"
            )
        yield (
            _ENGINE,
            "atoms",
            self._helper.beside(memo, pickler.codes.keys() - self._watch.called.keys()),
        )
        met = [each for _, each in memo.values() if issubclass(type(each), set)] + pickler.sets
        yield _ENGINE, "sets", (sets := [(each, [*each]) for each in met])
        lay_out(sets)

    def _is_as_loaded(self, module: str, name: str, value: Any) -> bool:
        first = self._watch.loaded.get(module, {}).get(name, self)
        is_alike = (
            type(first) is type(value) and set_up.is_constant(value) and set_up.is_constant(first)
        )
        return first is value or (is_alike and bool(first == value))


@functools.cache
def _words_in(code: Any) -> set[str]:
    """Its names, and the texts that it may use as names."""
    inner = [*own_code.codes_in(code)]
    texts = {e for each in inner for e in each.co_consts if type(e) is str and e.isidentifier()}
    return texts.union(*(each.co_names for each in inner))


def _functions_behind(value: Any, seen: tuple[Any, ...] = ()) -> Iterator[FunctionType]:
    """Also those within decorators."""
    for function in (each for each in own_code.functions_in(value) if each not in seen):
        yield function
        for cell in function.__closure__ or ():
            for each in contents_of(cell):
                yield from _functions_behind(each, (*seen, function))


def _own_cells_of(frame: FrameType) -> dict[str, CellType]:
    """Python does not show a frame's cells. So each gets a mark, by which it is found."""
    before = {**frame.f_locals}
    marks = {name: object() for name in frame.f_code.co_cellvars}
    if not marks:
        return {}
    set_locals(frame, marks)
    names = {id(mark): name for name, mark in marks.items()}
    holders = [each for each in gc.get_referrers(*marks.values()) if type(each) is CellType]
    cells = {names[id(each.cell_contents)]: each for each in holders}
    for name, cell in cells.items():
        cell.cell_contents = before.get(name)
        if name not in before:
            del cell.cell_contents
    return dict(sorted(cells.items()))


def set_locals(frame: FrameType, values: dict[str, Any]) -> None:
    frame.f_locals.update(values)
    if sys.version_info < (3, 13):
        ctypes.pythonapi.PyFrame_LocalsToFast(ctypes.py_object(frame), 0)


def lay_out(sets: list[tuple[set[Any], list[Any]]]) -> None:
    """A set's order depends on its past. So each save and each restore gives it the same one."""
    for each, items in sets:
        set.clear(each)
        set.add(each, 0)
        set.pop(each)  # It remembers where.
        set.clear(each)
        set.update(each, items)
