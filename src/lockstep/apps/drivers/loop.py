"""Calls a driver in a rank, and makes a step of each turn of its loop."""

import copy
import gc
import sys
from abc import ABC, abstractmethod
from collections.abc import Callable, Collection, Iterator, Mapping, Set
from types import CodeType, FrameType
from typing import Any

import msgspec

import lockstep
from lockstep import ProgramError
from lockstep.apps.drivers import edits, set_up
from lockstep.apps.drivers.earlier.files import Names, notes_in, take_over
from lockstep.apps.drivers.earlier.resuming import Earlier
from lockstep.apps.drivers.outside import Saved
from lockstep.apps.drivers.sights import OWN_NAMES, SIGHT, VALUES, Analyses, Sight
from lockstep.apps.drivers.state.libraries import Libraries
from lockstep.apps.drivers.state.own_code import OwnCode
from lockstep.apps.drivers.state.places import Places
from lockstep.apps.drivers.state.unpickling import Reduced, Setting
from lockstep.apps.drivers.state.variables import (
    Head,
    Unsaved,
    Variables,
    head_of,
    import_as_before,
)
from lockstep.apps.drivers.written import Written

FORMAT = 2
_NOT_THERE = "\nIf that is an input, name it in `files`, so that it travels with the run"


class Engine(ABC):
    """What computes the timesteps."""

    def __init__(self, rank: lockstep.Rank) -> None:
        self.rank, self.places = rank, Places(rank)
        self.needs: Set[str] = set()
        """The arrays that the analysis uses."""
        self.follows_atoms = False

    @abstractmethod
    def begin(self, subject: Any, find: Callable[[], Any]) -> None:
        """Where the set-up ends. `find` returns what the variable of `subject` has by then."""

    @abstractmethod
    def sight(self) -> Sight | None:
        """None while there are no atoms."""

    @abstractmethod
    def arrays(self) -> dict[str, Any]:
        """The blocks of the latest `sight`, with a row for each of this rank's atoms."""

    @abstractmethod
    def values(self) -> dict[str, Any]:
        """To publish."""

    @abstractmethod
    def state(self) -> dict[str, Any]:
        """The blocks that `restore` needs."""

    @abstractmethod
    def restore(self, saved: Mapping[str, Any]) -> None:
        """Once the files are back, and before the variables are."""

    def made_anew(self) -> list[Any]:
        return []

    def calculators(self) -> list[Any]:
        """As 0.10.0 found them."""
        return []

    def names_read(self) -> set[str]:
        """Of the files that compiled code has read."""
        return set()

    def hook(self) -> None:  # noqa: B027
        """Changes the library's classes, before the set-up if it can."""

    def adopt(self, setting: Setting, used_in_loop: set[str]) -> None:  # noqa: B027
        """Looks among the set-up's objects for those that it saves in its own way."""

    def prepare_to_save(self, has_failed: bool) -> None:  # noqa: B027
        """Once more if a variable could not be saved."""

    def beside(self, met: Collection[int], codes: Collection[CodeType]) -> Any:
        """What it knows of the objects with those ids. A save has also met those own functions."""
        return None

    def handles(self) -> list[Any]:
        """What it has left out of a save."""
        return []

    def rehearse(self, load: Callable[[], None], saved: Mapping[str, Any]) -> None:  # noqa: B027
        """Among the set-up's files. It may `load` the variables, to see what it must make anew."""

    def load(self, restore: Callable[[], Any]) -> None:
        """`restore` puts the variables back, and returns what was `beside` them."""
        restore()

    def reduce(self, value: Any) -> Reduced | None:
        """How to pickle an object that only the engine knows."""
        return None

    def of_all_ranks(self, value: Any) -> list[Any]:
        """They meet here."""
        return [value]

    def let_go_of_files(self) -> None:  # noqa: B027
        """Before those of the set-up are replaced."""

    def go_on(self) -> None:  # noqa: B027
        """All has been restored."""

    def settle(self) -> None:  # noqa: B027
        """Before the rank's open files are looked at."""

    def end(self) -> None:
        """The driver has returned."""
        self.settle()


class Driver:
    """What a driver's function is given."""

    def __init__(self, engine: Engine, analyses: Analyses, steps: int) -> None:
        self._steps = steps
        self._engine, self._analyses, self._rank = engine, analyses, engine.rank
        if (found := self._rank.restored.get("format", FORMAT)) > FORMAT:
            raise ProgramError(f"the snapshot has format {found}: upgrade Lockstep")
        files = engine.of_all_ranks(self._rank.restored.get("files", b"\x80"))
        if found == 1:
            saved = take_over(self._rank, [*map(notes_in, files)])
        else:
            saved = [msgspec.msgpack.decode(each, type=Saved) for each in files]
        self._written = Written(self._rank, saved, engine.of_all_ranks)
        self._made_anew: list[Any] = [self]
        self._values: dict[str, Any] = {}
        self._main: Any = None
        self._earlier: Earlier | None = None
        self._has_looped = self._has_ended = False
        self._step = 0
        self._left_in: Callable[[], None] | None = None  # Ends the step that it has broken off.

    def steps(self, subject: Any) -> Iterator[int]:
        """Each turn of the loop is a step. `subject` is the `Atoms` to watch, or the LAMMPS."""
        frame = sys._getframe(1)
        if self._has_looped:
            raise ProgramError("a driver has one loop over its steps: tell stages apart by `step`")
        if frame.f_code is not self._main or not set_up.begins_a_loop(frame):
            raise ProgramError(f"write `{set_up.LOOP}` just so, in the driver's own function")
        self._has_looped = True
        return self._loop(frame, subject, set_up.finder_of_argument(frame))

    def publish(self, **values: Any) -> None:
        """Adds copies to the present step's result. They replace values of the same names."""
        if self._has_ended:
            print(f"lockstep: no step is left to publish {', '.join(values)}", file=sys.stderr)
        elif "step" in values and values.pop("step") != self._step:
            raise ProgramError("a result's `step` is that of the loop: publish another name")
        self._values |= copy.deepcopy(values)

    def made_anew(self, value: Any) -> Any:
        """Says in the set-up that this object need not be saved. Returns it."""
        if self._has_looped:
            raise ProgramError("call driver.made_anew() before the loop")
        self._made_anew.append(value)
        return value

    def keep_open(self, path: str | int) -> None:
        """As `lockstep.Rank.keep_open`."""
        self._rank.keep_open(path)

    def run(self, main: Callable[[Any], object]) -> None:
        self._own = OwnCode(function := set_up.function_of(main))
        self._main, self._used_in_loop = function.__code__, set_up.attributes_in_loop(main)
        if self._rank.restored.get("format") == 1:
            self._earlier = Earlier(main)
        else:
            self._engine.hook()
        self._libraries = Libraries(self._own)
        self._watch = edits.Watch(main, self._own, self._engine.places)
        self._written.begin_set_up()
        self._watch.begin()
        try:
            main(self)
        except FileNotFoundError as error:
            error.add_note(_NOT_THERE)
            raise
        finally:
            self._watch.end()
            self._written.give_up()
        if not self._has_looped:
            raise ProgramError(f"the driver has ended without reaching `{set_up.LOOP}`")
        self._engine.end()
        if self._left_in:
            self._left_in()

    def _loop(self, frame: FrameType, subject: Any, find: Callable[[], Any]) -> Iterator[int]:
        rank, engine = self._rank, self._engine
        self._watch.end()
        head = head_of(rank.restored["head"]) if "head" in rank.restored else None
        if head:
            import_as_before(head, engine.places)
        engine.begin(subject, find)
        anew = [*self._made_anew, *engine.made_anew()]
        named = {f"driver.made_anew() number {at}": each for at, each in enumerate(anew)}
        known = self._own, self._watch, self._libraries, engine.places
        variables = Variables(frame, *known, named, {"driver.steps()": subject}, engine)
        self._watch.end_set_up(engine.names_read(), variables.setting.anchors.objects)
        if self._earlier:
            self._go_on_from_earlier(self._earlier, frame, anew)
        engine.adopt(variables.setting, self._used_in_loop)
        if head:
            self._restore(variables, head)
        elif not self._earlier:
            self._pickled(variables)  # What cannot be saved shows before the first step.
            self._written.end_set_up()
        self._written.remove_traces()
        self._look()
        engine.settle()
        while step := rank.begin_step():
            self._step = step.number
            try:
                yield step.number
            except GeneratorExit:
                self._has_ended = True
                if set_up.is_breaking(frame):
                    self._break_off(step, variables)
                raise
            self._save(step, variables)
            rank.end_step()
        self._has_ended = True

    def _restore(self, variables: Variables, head: Head) -> None:
        engine, saved = self._engine, self._rank.restored
        variables.take_edits(head)
        engine.rehearse(lambda: variables.rehearse(head, saved["variables"]), saved)
        self._put_back()
        engine.load(lambda: variables.restore(head, saved["variables"]))
        engine.go_on()

    def _go_on_from_earlier(self, earlier: Earlier, frame: FrameType, anew: list[Any]) -> None:
        engine, saved = self._engine, self._rank.restored
        earlier.require_no_edit(saved["set-up"], self._watch.called)
        variables = earlier.variables(
            frame, Names(self._rank), anew, engine.calculators(), engine.reduce
        )
        self._put_back()
        variables.restore(saved["variables"])
        engine.hook()
        engine.go_on()

    def _put_back(self) -> None:
        """The files, and the engine's own state."""
        self._engine.let_go_of_files()
        self._written.end_set_up()
        self._engine.restore(self._rank.restored)
        self._values.clear()

    def _pickled(self, variables: Variables) -> tuple[bytes, bytes]:
        self._engine.prepare_to_save(has_failed=False)
        try:
            return variables.save()
        except Unsaved:
            self._engine.prepare_to_save(has_failed=True)
        return variables.save()

    def _break_off(self, step: lockstep.RankStep, variables: Variables) -> None:
        """Python would swallow an error here. The step also has what follows the loop."""
        try:
            self._save(step, variables)
            self._left_in = self._rank.end_step
        except Exception as error:
            self._left_in = _raising(error)

    def _look(self) -> Sight | None:
        """Refuses an analysis that does not suit the atoms."""
        if sight := self._engine.sight():
            analysis = self._analyses.of(sight.first)
            self._engine.needs, self._engine.follows_atoms = analysis.needs, analysis.follows_atoms
        return sight

    def _save(self, step: lockstep.RankStep, variables: Variables) -> None:
        gc.collect()  # `ase.db` leaves its files to the collector.
        engine, sight = self._engine, self._look()
        step.save(SIGHT, msgspec.json.encode(sight))
        step.save(VALUES, engine.values() | self._values)
        step.save(OWN_NAMES, sorted(self._values))
        self._values = {}
        for name, array in (engine.arrays() if sight else {}).items():
            step.save(name, array)
        engine.settle()
        self._written.settle()
        head, pickled = self._pickled(variables)
        for name, block in (engine.state() | {"head": head, "variables": pickled}).items():
            step.save_state(name, block)
        files = self._written.end_step(self._has_ended or step.number == self._steps - 1)
        step.save_state("files", msgspec.msgpack.encode(files))
        step.save_state("format", FORMAT)


def _raising(error: Exception) -> Callable[[], None]:
    def fail() -> None:
        raise error

    return fail
