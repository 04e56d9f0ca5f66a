"""A factory is a function that returns a program. Every process calls it after a fresh import."""

import copy
import dataclasses
import functools
import gc
import importlib
import json
import pickle
import random
import re
import sys
from collections.abc import Mapping
from contextlib import nullcontext
from pathlib import Path
from typing import IO, Any

import numpy as np

from lockstep.bundle import (
    bundle,
    command_line,
    first_values,
    hidden_settings,
    left_behind,
    library_settings,
    loading,
    numerical_settings,
    parameters,
    reloading,
    seeds,
    sending,
    sharing,
)
from lockstep.bundle.fingerprint import fingerprint, is_unseeded
from lockstep.bundle.imports import guarded_script, script_path
from lockstep.bundle.manifest import Input, Manifest, digest_of
from lockstep.bundle.reach import NAMES, Reach, State
from lockstep.bundle.sharing import Variable
from lockstep.errors import ProgramError
from lockstep.model.program import Program

_ADVICE = "Give a setting to the factory as an argument, or make it there"
_SEEDS_RANDOM = re.compile(r"(?<![\w.])(random\.)?seed\(")

_sent_as_paths: set[Path] = set()
"""Inputs that a script has named for some run's tasks to read, and so not to read them itself."""


class Factory:
    """It is made in the caller's process, and used in a child."""

    _is_called = True

    def __init__(self, call: functools.partial[Any], name: str) -> None:
        self.name, script = name, guarded_script()
        inputs = {  # The working directory may have changed since they were named.
            key if loading.expanded(key).resolve() == path.resolve() else str(path): path
            for key, path in loading.script_inputs.items()
        }
        sender = sending.Sender(call, inputs, script)
        self._entry = bundle.Entry(Path.cwd() / loading.PICKLE_NAME, sender.content, sender.imports)
        self._entry.script = script_path() if script else None
        self._named = {name: path for name, path in inputs.items() if path.is_file()}
        self._may_change = {path.resolve() for path in inputs.values()} - loading.script_fixed
        _sent_as_paths.update(sender.mentioned.values())
        self._entry.read_by_script = {
            name: Input("", path.stat().st_size, digest_of(path), unmentioned=True)
            for name, path in sorted(self._named.items())
            if path not in _sent_as_paths and path.resolve() not in self._may_change
        }
        self._search = [str(Path(each).absolute()) for each in sys.path]
        self._settings = library_settings.changed(
            sender.imports.installed | sender.imports.standard
        )
        self._has_options, self._is_seeded = len(sys.argv) > 1, not is_unseeded()
        self._may_seed_random = bool(_SEEDS_RANDOM.search(library_settings.users_code()))
        gc.collect()  # A notebook's earlier versions of a class may linger.
        self._state = State.of(sender.imports, inputs.values(), script)
        needs = hidden_settings.needs_of(call, reach := Reach(call, self._state))
        if needs.imports:
            self._state = needs.add_to(sender.imports, inputs.values(), script)
            reach = Reach(call, self._state)
        self._entry.first_imports, self._entry.environment = needs.imports, needs.environment
        self._check = needs.check
        found = library_settings.numerical(sender.imports.installed)
        self._entry.library_settings, self._state.of_libraries = found
        self._state.digests = {at: each for at, each in reach.digests.items() if at[1] != NAMES}
        libraries = sender.imports.installed
        self._entry.content = sending.Sender(call, inputs, script, reach, libraries).content
        self._entry.reached = {name for module, name in reach.values if module == script}

    def with_parameters(self, encoded: Mapping[str, Any]) -> "Factory":
        """For one member of a sweep. Nothing of the caller's process is read again."""
        member, content = copy.copy(self), _with_keywords(self._entry.content, encoded)
        member._entry = dataclasses.replace(self._entry, content=content)
        return member

    def uncalled(self) -> "Factory":
        """It packs an empty program with the factory's `meaning`, and needs none of its inputs."""
        (other := copy.copy(self))._is_called = False
        return other

    def __str__(self) -> str:
        return f"the factory of {self.name}"

    def pack(self, output: IO[bytes], earlier: Manifest | None) -> bundle.Contents:
        return bundle.pack_loading(self._entry, lambda: self.load(earlier), output)

    def load(self, earlier: Manifest | None = None) -> Program:
        entry, undrawn = self._entry, random.getstate()
        options = command_line.refusing_reads("the factory", _ADVICE)
        with options if self._has_options else nullcontext():
            program = loading.load(entry.path, earlier=earlier, make=self._call)
        if self._may_seed_random and random.getstate() != undrawn and not seeds.seeds_random():
            raise ProgramError(f"the factory draws from random without your seed. {_ADVICE}")
        travelling = {*loading.origin.inputs.values()}
        left = {
            name: path for name, path in self._named.items() if path.resolve() not in travelling
        }
        entry.read_by_script = {n: each for n, each in entry.read_by_script.items() if n in left}
        if self._is_called:
            bundle.refuse_paths_as_text(entry.content, left.values(), program)
        return program

    def _shares(self, variable: Variable) -> bool:
        """Whether an import gives it the caller's contents. If not, the factory may yet set it."""
        state = self._state
        if variable not in state.digests or variable in state.leftovers:
            return True
        importlib.import_module(variable[0])
        fresh = Reach(None, dataclasses.replace(state, digests={variable: b""})).digests
        if not (is_same := fresh.get(variable) == state.digests[variable]):
            self._entry.copied.append(".".join(variable))
        return is_same

    def _call(self) -> Program:
        """Refuses a setting that the caller has made outside the factory, where it is lost."""
        sys.path[:], entry, state = self._search, self._entry, self._state
        undrawn = fingerprint(np.random.get_state())
        with left_behind.noting_searches() as sought, first_values.checking(self._check):
            call = loading.unpickled(
                entry.content,
                entry.library_settings,
                entry.first_imports,
                functools.cache(self._shares),
            )
        loading.origin.fixed -= self._may_change  # The pickle names each input without its options.
        entry.digest, entry.placeless_digest = sending.digests(
            call, loading.origin.inputs, entry.content
        )
        if not self._is_called:
            return Program(simulate=print, analyse=print, partitions=1, steps=1)
        fresh = Reach(call, state).digests
        # The call may change the others.
        state.of_libraries = numerical_settings.missing(state.of_libraries)

        def note(name: str) -> None:
            fresh.update(each for each in Reach(None, state).digests.items() if each[0][0] == name)

        reloading.watchers.append(note)
        try:
            settings = library_settings.changed()
            program = loading.built(call)
            sharing.require_no_lost_setting()
            state.import_reached()
        except NameError as error:
            if (state.script, error.name) not in state.digests:
                raise
            raise ProgramError(
                f"only the script's main part sets {error.name}. {_ADVICE}"
            ) from None
        finally:
            reloading.watchers.remove(note)
        if lost := state.lost(program, fresh, Reach(call, state).digests):
            raise ProgramError(f"{lost} {_ADVICE}")
        if entry.first_imports:  # The nodes may see a file that has an absolute name.
            relative = [each for each in sought if not each.startswith("/")]
            sent = *loading.origin.inputs.values(), *entry.imports.files.values()
            left_behind.refuse(relative, sent)
        used = {*sys.modules, *entry.imports.installed}
        for name in used.intersection(library_settings.silent_if_lost(self._settings)):
            if all(
                self._settings[name] != s.get(name) for s in (settings, library_settings.changed())
            ):
                raise ProgramError(f"a fresh import differs in the setting of {name}. {_ADVICE}")
        is_drawn = fingerprint(np.random.get_state()) != undrawn
        if self._is_seeded and is_drawn and is_unseeded():
            raise ProgramError(f"the factory draws from np.random without your seed. {_ADVICE}")
        return program


def _with_keywords(pickled_call: bytes, encoded: Mapping[str, Any]) -> bytes:
    """The pickle of `_bound(call, encoded)`, made without opening that of the call."""
    function = pickle.GLOBAL + f"{__name__}\n{_bound.__name__}\n".encode()
    call = pickled_call.removesuffix(pickle.STOP) + pickle.MEMOIZE  # Its frame keeps its length.
    # One text without an entry in the memo, in which `load_program` finds the script's functions.
    text = json.dumps(encoded, ensure_ascii=False).encode(errors="surrogatepass")
    keywords = pickle.BINUNICODE8 + len(text).to_bytes(8, "little") + text
    return function + call + keywords + pickle.TUPLE2 + pickle.REDUCE + pickle.STOP


def _bound(call: functools.partial[Any], encoded: str) -> functools.partial[Any]:
    """Stored bundles name this function."""
    return functools.partial(call, **parameters.decoded(json.loads(encoded)))
