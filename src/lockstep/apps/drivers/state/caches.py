"""The entries of a `functools.lru_cache`, which may be a driver's only random generator."""

import gc
from typing import Any

Entry = tuple[tuple[Any, ...], dict[str, Any], Any]
"""The arguments, those with names, and the result."""


def entries_of(cached: Any) -> list[Entry]:
    """The oldest comes first. Only the garbage collector is shown them."""
    parts, info = gc.get_referents(cached), cached.cache_info()
    if info.maxsize is None:
        pairs = [*next(each for each in parts if type(each) is dict).items()]
    else:  # After its class come the key, the result and the class of each link.
        pairs = [*zip(parts[1::3], parts[2::3], strict=False)][: info.currsize]
    mark = next(each for each in reversed(parts) if type(each) is object)
    is_typed = cached.cache_parameters()["typed"]
    return [(*_arguments_in(key, mark, is_typed), result) for key, result in pairs]


def refill(cached: Any, entries: list[Entry]) -> None:
    """Calls it with each entry's arguments, while its function only hands the result over."""
    function, results = cached.__wrapped__, [result for _, _, result in reversed(entries)]
    code, stand_in = function.__code__, _hand_over.__code__
    constants = tuple(results if each == "results" else each for each in stand_in.co_consts)
    function.__code__ = stand_in.replace(co_consts=constants, co_freevars=code.co_freevars)
    try:
        cached.cache_clear()
        for given, named, _ in entries:
            cached(*given, **named)
    finally:
        function.__code__ = code


def _hand_over(*_: Any, **__: Any) -> Any:
    results: Any = "results"
    return results.pop()


def _arguments_in(key: Any, mark: object, is_typed: bool) -> tuple[tuple[Any, ...], dict[str, Any]]:
    """A key has the arguments, the mark, names and values in turn, and then perhaps all types."""
    if type(key) is not tuple:
        return (key,), {}
    at = next((at for at, each in enumerate(key) if each is mark), None)
    if at is None:
        return key[: len(key) // 2] if is_typed else key, {}
    count = (len(key) - 2 * at - 1) // 3 if is_typed else (len(key) - at - 1) // 2
    named = key[at + 1 : at + 1 + 2 * count]
    return key[:at], dict(zip(named[::2], named[1::2], strict=True))
