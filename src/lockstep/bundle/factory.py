"""A factory is a function that returns a program. Every process calls it after a fresh import."""

import ast
import functools
import sys
from pathlib import Path
from typing import IO, Any

from lockstep.bundle import bundle, library_settings, loading, reloading, sending
from lockstep.bundle.imports import MAIN_GUARD, script_name
from lockstep.bundle.manifest import Manifest
from lockstep.bundle.reach import Reach, State
from lockstep.errors import ProgramError
from lockstep.model.program import Program
from lockstep.words import few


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
        self._settings = library_settings.changed()
        self._state = State.of(sender.imports.files, inputs.values(), script)
        reached = Reach(call, self._state).digests
        self._state.digests = {at: each for at, each in reached.items() if at[1][0].isalpha()}

    def __str__(self) -> str:
        return f"the factory of {self.name}"

    def pack(self, output: IO[bytes], earlier: Manifest | None) -> None:
        bundle.pack_loading(self._entry, lambda: self.load(earlier), output)

    def load(self, earlier: Manifest | None = None) -> Program:
        return loading.load(self._entry.path, earlier=earlier, make=self._call)

    def _call(self) -> Program:
        """Refuses a setting that the caller has made outside the factory, where it is lost."""
        sys.path[:], entry, state = self._search, self._entry, self._state
        call = loading.unpickled(entry.content)
        entry.digest = sending.digest(call, loading.origin.inputs, entry.content)
        fresh = Reach(None, state).digests

        def note(name: str) -> None:
            fresh.update(each for each in Reach(None, state).digests.items() if each[0][0] == name)

        reloading.watchers.append(note)
        try:
            program = loading.built(call)
        finally:
            reloading.watchers.remove(note)
        lost = [at for at, each in state.digests.items() if fresh.get(at, each) != each]
        after = Reach(None, state).digests if lost else {}
        names = [".".join(at) for at in lost if at[0] in state.modules and after[at] == fresh[at]]
        libraries = (self._settings.keys() & sys.modules.keys()) - library_settings.changed().keys()
        if names := sorted(names) + [f"the setting of {each}" for each in sorted(libraries)]:
            raise ProgramError(
                f"a fresh import, which the factory runs after, differs in {few(names)}. Give such "
                "a value to the factory as an argument, or set it there. A cache may differ if its "
                "name begins with _"
            )
        return program


def _guarded_script() -> str:
    """The script's name as a module, if an import of it would leave out its main part."""
    if not (name := script_name()):
        return ""
    body = ast.parse(Path(str(sys.modules["__main__"].__file__)).read_bytes()).body
    tests = (ast.unparse(each.test) for each in body if isinstance(each, ast.If))
    return name if MAIN_GUARD in tests else ""
