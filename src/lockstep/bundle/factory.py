"""A factory is a function that returns a program. Every process calls it after a fresh import."""

import ast
import functools
import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from types import ModuleType
from typing import IO, Any

import numpy as np

from lockstep.bundle import bundle, library_settings, library_state, loading, reloading, sending
from lockstep.bundle.fingerprint import fingerprint, is_unseeded
from lockstep.bundle.imports import MAIN_GUARD, Imports, script_name
from lockstep.bundle.manifest import Manifest
from lockstep.bundle.reach import NAMES, Reach, State
from lockstep.errors import ProgramError
from lockstep.model.program import Program

_ADVICE = "Give a setting to the factory as an argument, or make it there"


class Factory:
    """It is made in the caller's process, and used in a child."""

    def __init__(self, call: functools.partial[Any], name: str) -> None:
        self.name, script = name, _guarded_script()
        inputs = {  # The working directory may have changed since they were named.
            key if loading.expanded(key).resolve() == path.resolve() else str(path): path
            for key, path in loading.script_inputs.items()
        }
        sender = sending.Sender(call, inputs, script)
        self._entry = bundle.Entry(Path.cwd() / loading.PICKLE_NAME, sender.content, sender.imports)
        self._search = [str(Path(each).absolute()) for each in sys.path]
        self._settings = library_settings.changed(sender.imports.installed)
        self._has_options, self._is_seeded = len(sys.argv) > 1, not is_unseeded()
        gc.collect()  # A notebook's earlier versions of a class may linger.
        self._state = State.of(sender.imports.files, inputs.values(), script)
        found = library_settings.found(sender.imports.installed)
        self._entry.library_settings, self._state.of_libraries = found
        reached = Reach(call, self._state).digests
        self._state.digests = {at: each for at, each in reached.items() if at[1] != NAMES}

    def __str__(self) -> str:
        return f"the factory of {self.name}"

    def pack(self, output: IO[bytes], earlier: Manifest | None) -> None:
        bundle.pack_loading(self._entry, lambda: self.load(earlier), output)

    def load(self, earlier: Manifest | None = None) -> Program:
        with _without_options() if self._has_options else nullcontext():
            return loading.load(self._entry.path, earlier=earlier, make=self._call)

    def _call(self) -> Program:
        """Refuses a setting that the caller has made outside the factory, where it is lost."""
        sys.path[:], entry, state = self._search, self._entry, self._state
        undrawn = fingerprint(np.random.get_state())
        call = loading.unpickled(entry.content, entry.library_settings)
        entry.digest = sending.digest(call, loading.origin.inputs, entry.content)
        fresh = Reach(call, state).digests
        state.of_libraries = library_state.missing(
            state.of_libraries
        )  # The call may change others.

        def note(name: str) -> None:
            fresh.update(each for each in Reach(None, state).digests.items() if each[0][0] == name)

        reloading.watchers.append(note)
        try:
            settings = library_settings.changed()
            program = loading.built(call)
            state.import_reached()
        finally:
            reloading.watchers.remove(note)
        if lost := state.lost(program, fresh, Reach(call, state).digests):
            raise ProgramError(f"{lost} {_ADVICE}")
        for name in self._settings.keys() & {*sys.modules, *entry.imports.installed}:
            if all(
                self._settings[name] != s.get(name) for s in (settings, library_settings.changed())
            ):
                raise ProgramError(f"a fresh import differs in the setting of {name}. {_ADVICE}")
        is_drawn = fingerprint(np.random.get_state()) != undrawn
        if self._is_seeded and is_drawn and is_unseeded():
            raise ProgramError(f"the factory draws from np.random without your seed. {_ADVICE}")
        return program


@contextmanager
def _without_options() -> Iterator[None]:
    """The user's code would take the words that started this process for its script's."""

    class Guarded(ModuleType):
        def __getattribute__(self, name: str) -> Any:
            if name == "argv":
                reader = sys._getframe(1)
                file = reader.f_globals.get("__file__", "")
                is_ours = reader.f_globals.get("__name__", "").startswith("lockstep.")
                if "parse_known_args" in reader.f_code.co_name or (
                    not is_ours and is_own(Path(file))
                ):
                    places.append(f"{reader.f_code.co_filename}, line {reader.f_lineno}")
            return super().__getattribute__(name)

    is_own, places = Imports().is_own, list[str]()
    sys.modules["sys"].__class__ = Guarded
    try:
        yield
    finally:
        sys.modules["sys"].__class__ = ModuleType
        if places:  # Only now, since the reader may catch errors.
            raise ProgramError(f"the factory reads the command line ({places[0]}). {_ADVICE}")


def _guarded_script() -> str:
    """The script's name as a module, if an import of it would leave out its main part."""
    if not (name := script_name()):
        return ""
    body = ast.parse(Path(str(sys.modules["__main__"].__file__)).read_bytes()).body
    tests = (ast.unparse(each.test) for each in body if isinstance(each, ast.If))
    return name if MAIN_GUARD in tests else ""
