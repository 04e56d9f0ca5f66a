"""Tasks, and the blocks that pass between them."""

import functools
import operator
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any, ClassVar, overload

from lockstep.errors import ProgramError
from lockstep.model import builder, pickling, symbols
from lockstep.model.builder import Block
from lockstep.protocol.uses import name_for

_scope = ContextVar("scope", default="")
_purpose = ContextVar("purpose", default="")


@contextmanager
def naming(name: str) -> Iterator[None]:
    """Names the tasks that are made within it, where one line of code makes several.

    Of those that a step declares within it, it names the purpose, whose cost the status tells.
    """
    token, purpose = _scope.set(f"{_scope.get()}:{name}"), _purpose.set(name)
    try:
        yield
    finally:
        _scope.reset(token)
        _purpose.reset(purpose)


class Task:
    """A pure function that the runtime may run on any core, and more than once.

    Calling it while a step unfolds declares the call, and returns a block for each output.
    Anywhere else, such as in a test or inside another task, it is the plain function.
    The arrays that it receives are read-only.
    """

    alive: ClassVar["weakref.WeakSet[Task]"] = weakref.WeakSet()  # But for those that steps make.

    def __init__(
        self,
        function: Callable[..., Any],
        outputs: int = 1,
        wide: bool = False,
        varies: bool = False,
    ) -> None:
        functools.update_wrapper(self, function, updated=())
        self.function = function
        self.name: str = getattr(function, "__name__", type(function).__name__)
        self.outputs = outputs
        self.wide = bool(wide)
        self.varies = bool(varies)
        line = getattr(getattr(function, "__code__", None), "co_firstlineno", 0)
        self.label = f"{self.name}:{line}:{outputs}:{self.wide}{_scope.get()}"
        if builder.active is None:
            Task.alive.add(self)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        if builder.active is None:
            return self.function(*args, **kwargs)
        return self.options()(*args, **kwargs)

    def options(
        self, *, outputs: int | None = None, after: Iterable[Block] = (), name: str | None = None
    ) -> Callable[..., Any]:
        """The task, changed for one call.

        `outputs` gives a list of that many blocks, even of one. The call starts only when the
        blocks in `after` exist, and does not read them. `name` shows in errors and traces;
        calls of one name are expected to take about equally long.
        """
        several = outputs is not None or self.outputs != 1
        count = operator.index(self.outputs if outputs is None else outputs)
        name = name_for(str(name or self.name), _purpose.get())
        if count < 1:
            raise ProgramError(f"task {self.name} needs at least one output, not {count}")

        def declare(*args: Any, **kwargs: Any) -> Block | list[Block]:
            blocks = builder.current().call(
                name, self, args, kwargs, count if several else None, after, self.wide
            )
            return blocks if several else blocks[0]

        return declare

    def __reduce__(self) -> str | tuple[Any, ...]:
        if builder.active and self in Task.alive and (name := symbols.table.name_of(self)):
            return symbols.find, (name,)
        if pickling.has_name(self):
            return str(vars(self)["__qualname__"])
        given = (self.function, self.outputs, self.wide)
        return Task, (*given, True) if self.varies else given  # Stored programs keep their digests.


builder.references.add(Task)


@overload
def task(function: Callable[..., Any], /) -> Task: ...
@overload
def task(
    *, outputs: int = 1, wide: bool = False, varies: bool = False
) -> Callable[[Callable[..., Any]], Task]: ...
def task(
    function: Callable[..., Any] | None = None,
    /,
    *,
    outputs: int = 1,
    wide: bool = False,
    varies: bool = False,
) -> Task | Callable[[Callable[..., Any]], Task]:
    """Makes a function a task.

    With `outputs=n` it returns n values, and each becomes a block of its own. A `wide` task holds
    every core that its program owns on the node when it starts; see `lockstep.cores`.
    One that `varies` may give other outputs on another machine, so nodes are not judged by it.
    """
    if function is None:
        return lambda function: Task(function, outputs, wide, varies)
    return Task(function, outputs, wide, varies)
