"""cloudpickle, except that functions keep their file's name, which a traceback needs."""

import io
from collections import ChainMap
from collections.abc import Callable
from types import CodeType
from typing import Any

import cloudpickle

_OWN, *_OTHERS = cloudpickle.Pickler.dispatch_table.maps


def _reduce_code(code: CodeType) -> tuple[Any, ...]:
    return _make_code, (*_OWN[CodeType](code), code.co_filename)


def _make_code(make: Callable[..., CodeType], arguments: tuple[Any, ...], file: str) -> CodeType:
    return make(*arguments).replace(co_filename=file)


_REDUCERS = ChainMap(_OWN | {CodeType: _reduce_code}, *_OTHERS)


class Pickler(cloudpickle.Pickler):  # type: ignore[misc]
    dispatch_table = _REDUCERS


class _CallPickler(Pickler):
    common: type

    def reducer_override(self, value: Any) -> Any:
        return value.__reduce__() if type(value) is self.common else super().reducer_override(value)


def dumps(value: Any, common: type) -> bytes:
    """Objects of the `common` type, which has a `__reduce__`, skip the search for their reducer."""
    pickler = _CallPickler(file := io.BytesIO())
    pickler.common = common
    pickler.dump(value)
    return file.getvalue()
