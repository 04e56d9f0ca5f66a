"""Keeps a program from losing what its script has set in a library, without looking for settings.

The rule: whatever of the user's code may have touched a library of the program, the nodes run it
too. They can run imports, and so the top of each module, and of a script that guards its main part.
If other code may have touched one, the program is refused. See journal/library-settings.md.
"""

import ast
import dis
import functools
import gc
import os
import sys
import threading
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from types import CodeType, FrameType, FunctionType, MethodType, ModuleType
from typing import Any

from lockstep.bundle import libraries, variables
from lockstep.bundle.clashes import Clashes
from lockstep.bundle.first_values import Check, Codes
from lockstep.bundle.footprint import EVERY, Footprint, Read, Scope, Space
from lockstep.bundle.imports import (
    Imports,
    code_on_a_node,
    guarded_script,
    guards_in,
    own_modules,
    with_inner,
)
from lockstep.bundle.reach import UNREADABLE, Reach, State, warmed_up
from lockstep.errors import ProgramError
from lockstep.model.gang import Gang
from lockstep.model.program import Program
from lockstep.model.task import Task

_GUARD = '`if __name__ == "__main__":`'
_ELSEWHERE = "into a factory, into warm_up, or to the top of a module of your own"

_factories: set[CodeType] = set()  # Of all that this process has submitted.


@dataclass
class Needs:
    """What it takes for the nodes to have a program's libraries as its script has them."""

    imports: list[str] = field(default_factory=list)  # Before they open its pickle.
    script: str = ""  # Its name, if it is among those.
    reason: str = ""  # For which it is.
    variables: set[tuple[str, str]] = field(default_factory=set)  # Which those imports read.
    environment: set[str] = field(default_factory=set)  # Variables that the script has set.
    check: Check | None = None  # For the child that repeats those imports.

    def add_to(self, imports: Imports, inputs: Iterable[Path], script: str) -> State:
        """Makes those modules travel, and gives the state to compare with them."""
        for name in self.imports:
            imports.add_module(name)
        state = State.of(imports, inputs, script)
        state.digests = dict.fromkeys(self.variables, UNREADABLE)
        return state


def needs_of(source: Program | functools.partial[Any], reach: Reach) -> Needs:
    factory = set() if isinstance(source, Program) else {*_codes_of([source.func])}
    _factories.update(each for code in _codes_of([source]) for each in with_inner(code))
    if not (used := libraries.among(reach.homes) - reach.state.declared):
        return Needs()
    return _Review(used, reach, factory).needs()


class _Review:
    def __init__(self, used: set[str], reach: Reach, factory: set[CodeType]) -> None:
        self._clashes, self._travelling = Clashes(used, reach.state.declared), reach.state.modules
        self._factory, self._of_program, self._entries = factory, reach.codes, _entries()
        self._own, self._main = own_modules(), vars(sys.modules["__main__"])
        names = {id(vars(each)): name for name, each in self._own.items()}
        names[id(self._main)] = guarded_script()
        held = libraries.holdings(self._clashes.related)
        self._scope = Scope(names, self._entries, factory, reach.codes, held)
        self._unrun: list[tuple[Footprint, str]] = []  # By the nodes. Each with its remedy.
        self._tops: list[Footprint] = []  # Of the user's modules.
        self._needs, self._visited = Needs(), set[str]()

    def needs(self) -> Needs:
        frames, unrun = _users_frames(), Footprint(self._scope)
        script = frames[0] if frames and frames[0].f_globals is self._main else None
        if "_ih" in self._main:  # IPython keeps every cell.
            self._add_cells(unrun)
        elif hasattr(sys, "ps1") or any(id(f.f_globals) not in self._scope.own for f in frames):
            unrun.touched[EVERY] = "this session"
        elif script and script.f_code.co_name == "<module>":
            return self._of_script(frames)
        else:
            self._add_called_by_others(unrun, frames)
        self._add_others(unrun, warmed_up.values(), "another program's warm_up")
        is_session = "_ih" in self._main or hasattr(sys, "ps1")  # It cannot take back what has run.
        self._refuse(unrun, f"Move that {_ELSEWHERE}" + ", and restart Python" * is_session)
        self._repeat(unrun)
        return self._finish()

    def _of_script(self, frames: list[FrameType]) -> Needs:
        code, name = frames[0].f_code, guarded_script()
        top, main = Footprint(self._scope), Footprint(self._scope)
        is_main = _main_lines(self._main["__file__"]) if name else lambda line: True
        main.limit(frames)
        main.add_code(code, self._main, is_main)
        if not all(main.has_run(each.f_code) for each in frames[1:]):  # As after `unittest.main()`.
            self._add_functions(main, self._main, frames[1:])
        self._add_others(main, warmed_up.values(), "another program's warm_up")
        advice = f"Move that above {_GUARD}, or into a factory"
        if not name:
            advice = (
                f"Put the start of the run, and all else that must happen only once, under {_GUARD}"
                " in a file, and the nodes will run the rest"
            )
        top.add_code(code, self._main, lambda line: not is_main(line))
        main.go_on_from(top)
        self._refuse(main, advice)
        if clash := self._clashes.first(top.touched):
            if not _is_unchanged(code, self._main["__file__"], is_main):
                raise ProgramError(f"{code.co_filename} has changed since it began: start it again")
            self._needs.script, self._needs.reason = name, clash[0]
            self._import(name, top)
        else:
            self._leave_out(top)
        self._repeat(main)
        return self._finish()

    def _add_cells(self, unrun: Footprint) -> None:
        for number, cell in enumerate(self._main["_ih"]):
            with suppress(SyntaxError, ValueError):  # Then it has not run.
                flags = ast.PyCF_ALLOW_TOP_LEVEL_AWAIT
                unrun.add_code(compile(cell, f"cell {number}", "exec", flags, True), self._main)

    def _add_called_by_others(self, unrun: Footprint, frames: list[FrameType]) -> None:
        """A program such as pytest may have called any function that is not the program's."""
        under_way = {id(each.f_globals) for each in frames}
        for name, module in [*self._own.items(), ("", sys.modules["__main__"])]:
            space, stays = vars(module), name not in self._travelling
            if id(space) not in under_way and not (name and stays):
                continue
            if not stays:
                unrun.imports.append(name)
            elif code := _code_of(module):
                unrun.add_code(code, space)
            self._add_functions(unrun, space, [f for f in frames if f.f_globals is space])

    def _add_functions(self, unrun: Footprint, space: Space, frames: list[FrameType]) -> None:
        """All that a module defines, and those of its functions that are under way."""
        for frame in (each for each in frames if each.f_code.co_name != "<module>"):
            unrun.add_code(frame.f_code, frame.f_globals)
        defined = (v for v in [*space.values()] if libraries.home_of(v) == space["__name__"])
        self._add_others(unrun, (v for v in defined if not unrun.is_handed(v)), space["__name__"])

    def _add_others(self, unrun: Footprint, values: Iterable[Any], where: str) -> None:
        """Those that are no part of the program."""
        of_program = self._of_program
        unrun.add_values([v for v in values if of_program.isdisjoint(_codes_of([v]))], where)

    def _refuse(self, unrun: Footprint, advice: str) -> None:
        self._clashes.refuse(unrun.touched, advice)
        self._unrun.append((unrun, advice))

    def _finish(self) -> Needs:
        """Once it is known what the nodes import, and what the tops of all modules have named."""
        reads: dict[Read, tuple[str, str]] = {}
        for unrun, advice in self._unrun:
            for top in self._tops:
                unrun.go_on_from(top)
            self._clashes.refuse(unrun.touched, advice)
            self._needs.environment |= variables.of_script() & unrun.texts
            reads |= {read: (where, advice) for read, where in unrun.reads()}
        if reads:
            scanned = self._factory.union(*(unrun.scanned for unrun, _ in self._unrun))
            self._needs.check = Check(self._clashes, reads, Codes(scanned), Codes(self._entries))
        return self._needs

    def _repeat(self, code: Footprint) -> None:
        """Has the nodes repeat those of its imports that can affect the program's libraries."""
        for name in code.imports:
            if name in self._visited or name not in sys.modules:
                continue
            self._visited.add(name)
            if self._clashes.users_of(libraries.library_of(name)):
                self._needs.imports.append(name)
            elif name.partition(".")[0] in self._own or name in self._own:
                self._repeat_module(name)

    def _repeat_module(self, name: str) -> None:
        top = Footprint(self._scope)
        top.imports.append(name.rpartition(".")[0])
        if code := _code_of(sys.modules[name]):
            top.add_code(code, vars(sys.modules[name]))
        self._tops.append(top)
        if self._clashes.first(top.touched):
            self._import(name, top)
        else:
            self._leave_out(top)

    def _leave_out(self, top: Footprint) -> None:
        self._unrun.append((top, "Move that into a factory, or into warm_up"))
        self._repeat(top)

    def _import(self, name: str, top: Footprint) -> None:
        self._needs.imports.append(name)
        self._needs.variables |= top.variables


def _users_frames() -> list[FrameType]:
    """The main thread's, from the outermost on."""
    frame: FrameType | None = sys._current_frames().get(threading.main_thread().ident or 0)
    frames, is_own = list[FrameType](), Imports().is_own
    while frame:
        file, module = frame.f_code.co_filename, str(frame.f_globals.get("__name__"))
        is_ours = module.partition(".")[0] in ("lockstep", *sys.stdlib_module_names)
        if not is_ours and is_own(Path(file)):
            frames.insert(0, frame)
        frame = frame.f_back
    # A debugger or profiler starts the script as any other code would.
    main = vars(sys.modules["__main__"])
    starts = [at for at, each in enumerate(frames) if each.f_globals is main]
    return frames[starts[0] :] if starts else frames


def _entries() -> set[CodeType]:
    programs = [each for each in gc.get_objects() if type(each) in (Program, Gang)]
    functions = [value for each in programs for value in vars(each).values()]
    return {*_codes_of([*functions, *Task.alive]), *_factories}


def _codes_of(values: Iterable[Any]) -> Iterator[CodeType]:
    for each in values:
        if type(each) is FunctionType:
            yield each.__code__
        elif type(each) is functools.partial:
            yield from _codes_of([each.func, *each.args, *each.keywords.values()])
        elif type(each) is MethodType:
            yield from _codes_of([each.__func__])
        elif type(each) is Task:
            yield from _codes_of([each.function])
        elif issubclass(type(each), type):
            yield from _codes_of(v for v in vars(each).values() if type(v) is FunctionType)


def _code_of(module: ModuleType) -> CodeType | None:
    file = os.fspath(vars(module).get("__file__") or "")
    return code_on_a_node(Path(file)) if file.endswith(".py") and Path(file).is_file() else None


def _main_lines(file: str) -> Callable[[int], bool]:
    """What follows the last guard counts with it, since the script has not come that far."""
    *others, last = guards_in(Path(file))
    lines: Container[int] = {
        line for each in others for line in range(each.lineno, (each.body[-1].end_lineno or 0) + 1)
    }
    return lambda line: line >= last.lineno or line in lines


def _is_unchanged(running: CodeType, file: str, is_main: Callable[[int], bool]) -> bool:
    def outline(code: CodeType) -> list[Any]:
        steps = (s for s in dis.get_instructions(code) if s.opname.startswith(("LOAD", "STORE")))
        lines = ((s.positions and s.positions.lineno, s.argval) for s in steps)
        return [(line, value) for line, value in lines if line and not is_main(line)]

    return outline(running) == outline(compile(Path(file).read_bytes(), file, "exec", 0, True))
