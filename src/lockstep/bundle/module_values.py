"""Refuses a `Program` object whose own modules are not here as a node will import them.

Only a fresh import can tell, so a child process makes one. No value travels: a difference may as
well describe this process, and would then be wrong on a node.
"""

import os
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping
from dataclasses import dataclass, field, replace
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType, ModuleType
from typing import Any

from lockstep import linux
from lockstep.bundle import assignments, library_settings, module_digests, script_copies, variables
from lockstep.bundle.fresh_import import Found, Importer
from lockstep.bundle.imports import Imports
from lockstep.bundle.module_digests import CODE, WHOLE, Place
from lockstep.bundle.reloading import SourceLoader
from lockstep.errors import ProgramError
from lockstep.model.pickling import SCRIPT
from lockstep.words import few

_IMPORTS_MAX = 10  # The order of a set of two is the same in all of them once in 500 times.

Homes = Mapping[int, tuple[ModuleType, str]]
"""By the id of a class, a module and a variable of it that holds the class."""


@dataclass
class Needs:
    """What a node needs to have the modules as they are here."""

    settings: dict[str, Any]  # Of libraries.
    read: variables.Reads = field(default_factory=dict)  # By their import.
    plugins: list[str] = field(default_factory=list)  # To import, though the pickle names none.


def require_as_imported(
    files: Mapping[str, Path],
    named: Collection[str],
    held: Collection[str],
    codes: Collection[tuple[CodeType, str]],
    settings: dict[str, Any],
) -> Needs:
    """For a pickle's `Imports.files`, the modules and functions that it names, and its code."""
    travelling = {*map(_module_of, files)}
    modules = [name for name in [*sys.modules] if name in travelling]
    if not modules:
        return Needs(settings)
    reached = _reached(named, codes)
    further = map(_module_of, files) if reached.computes_names() else []
    in_order = dict.fromkeys([*named, *map(_module_of, reached.files), *further])
    needed = [name for name in in_order if name in modules]
    optional = assignments.optional_names(reached.codes)
    functions = (code for code in reached.codes if code.co_name != "<module>")
    called = {*held, *(name for code in functions for name in code.co_names)}
    assigned = assignments.of_script(modules, [code for code, _ in codes], called)
    importer = Importer(files, modules, needed, assigned, settings)
    if settings.get("jax") is True and (earlier := _imported_before_jax_option(importer)):
        settings = settings | {"jax": earlier}
        importer = replace(importer, settings=settings)
    first = fresh = importer.run(0)
    changed = _changed(importer, first, optional)
    if (changed or first.failed) and linux.can_confine_writes():
        # A value may only describe the user's folder, as its path or a list of its files does.
        in_place = replace(importer, in_place=True)
        if (there := in_place.run(0)).failed <= first.failed:
            suspects = {*changed} | (there.digests.keys() - first.digests.keys())
            importer, fresh = in_place, there
            changed = [at for at in _changed(importer, there, optional) if at in suspects]
    _refuse(at for at in importer.assigned if at[0] in fresh.failed)
    for seed in range(1, _IMPORTS_MAX):  # Some values differ with every import.
        if any(at[-1] != WHOLE for at in changed):
            again = importer.run(seed).digests
            changed = [
                at for at in changed if at[-1] == WHOLE or again.get(at) == fresh.digests[at]
            ]
    if fresh.containers.intersection(changed):  # Modules may have filled one in another order.
        again = importer.in_users_order().run(0).digests
        reordered = {at for at in fresh.containers if again.get(at) != fresh.digests[at]}
        changed = [at for at in changed if at not in reordered]
    _refuse(changed)
    return Needs(settings, first.read | fresh.read, first.plugins)


def _imported_before_jax_option(importer: Importer) -> list[str]:
    """The modules whose values, private ones too, are those of an import in single precision."""
    places = [(name, key) for name in importer.needed for key in [*vars(sys.modules[name])]]
    importer = replace(importer, assigned=[at for at in places if not at[1].startswith("__")])
    ours = _digests_here(importer, double := importer.run(0))
    if all(ours.get(at, digest) == digest for at, digest in double.digests.items()):
        return []
    single = replace(importer, settings={}).run(0).digests
    steady = importer.run(0).digests.items() & double.digests.items()
    telling = [at for at, digest in steady if at in ours and single.get(at, digest) != digest]
    earlier = {at[0] for at in telling} - {at[0] for at in telling if ours[at] != single[at]}
    return [name for name in importer.needed if name in earlier]


def settings_for(
    pickled: bytes, named: Collection[str], codes: Collection[tuple[CodeType, str]]
) -> dict[str, Any]:
    """Arrays that were made before a module turned on JAX's precision must stay single."""
    settings, option = library_settings.changed(), library_settings.JAX_OPTION
    holds_array = b"jax._src.array" in pickled  # It may be unpickled before that module's import.
    if "jax" not in settings or holds_array or option.upper() in os.environ:
        return settings
    tops = (code for code in _reached(named, codes).codes if code.co_name == "<module>")
    if any(option in code.co_consts for code in tops) and not assignments.script_has(option):
        settings["jax"] = library_settings.BY_IMPORT
    return settings


def homes_of(
    copied: Collection[int],
    files: Mapping[str, Path],
    named: Collection[str],
    codes: Collection[tuple[CodeType, str]],
) -> Homes:
    """A node makes these very classes as it imports a module, so a copy would be a second one."""
    held = {
        (module.__name__, name): kind
        for module, name, kind in _classes_in(_reached(named, codes))
        if id(kind) in copied and kind.__module__ not in SCRIPT
    }
    if not held:
        return {}
    modules = [*dict.fromkeys(module for module, _ in held)]
    fresh = Importer(files, modules, modules, [], {}, classes=[*held]).run(0).classes
    same = fresh.items() & module_digests.of_classes(held).items()
    return {id(held[at]): (sys.modules[at[0]], at[1]) for at, _ in sorted(same)}


def require_subclasses(
    copied: Mapping[int, type], named: Collection[str], codes: Collection[tuple[CodeType, str]]
) -> None:
    reached = _reached(named, codes)
    own = (kind for at, _, kind in _classes_in(reached) if kind.__module__ == at.__name__)
    classes = [*copied.values(), *own]
    for code in reached.codes:
        if bases := script_copies.asked_for_subclasses(classes, code):
            script_copies.require_subclasses(bases, copied)


def _classes_in(reached: Imports) -> Iterator[tuple[ModuleType, str, type]]:
    for module in filter(None, map(sys.modules.get, map(_module_of, reached.files))):
        for name, value in [*vars(module).items()]:
            if issubclass(type(value), type):
                yield module, name, value


def _reached(named: Collection[str], codes: Collection[tuple[CodeType, str]]) -> Imports:
    """What a node may import, in its order. The rest of a package only travels."""
    imports = Imports(whole_packages=False)
    for name in named:
        imports.add_module(name)
    for each in codes:
        imports.add_code(*each)
    return imports


def _digests_here(importer: Importer, fresh: Found) -> dict[Place, bytes]:
    ours: dict[Place, bytes] = {}
    for modules, holders in fresh.rounds:
        ours |= module_digests.of(modules, importer.assigned_in(modules), holders).digests
    return ours


def _changed(importer: Importer, fresh: Found, optional: set[str]) -> list[Place]:
    ours = _digests_here(importer, fresh)
    changed = (at for at, digest in sorted(fresh.digests.items()) if ours.get(at, digest) != digest)
    added = (
        (module, name, WHOLE)
        for module, names in fresh.names.items()
        for name in sorted(optional - names)
        if "__getattr__" not in names
        if not isinstance(vars(sys.modules[module]).get(name, sys), ModuleType)
    )
    return [*(at for at in changed if not _is_rewritten(at)), *added]


def _refuse(changed: Iterable[Place]) -> None:
    names = dict.fromkeys(".".join(p for p in at if not p.startswith("__")) for at in changed)
    if outer := [name for name in names if name.rpartition(".")[0] not in names]:
        raise ProgramError(
            f"{few(outer)} changed since the import, but the nodes import your modules from "
            "their files. Give such a value to the tasks as an argument, and reload a module that "
            "you have edited. A name that begins with _ may differ"
        )


def _is_rewritten(at: Place) -> bool:
    """Code that an import hook has changed, as pytest's does."""
    loader = type(getattr(sys.modules[at[0]], "__loader__", None))
    return at[-1] == CODE and loader not in (SourceFileLoader, SourceLoader)


def _module_of(file: str) -> str:
    return file.partition(".")[0].removesuffix("/__init__").replace("/", ".")
