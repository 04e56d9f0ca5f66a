"""Arrays and other buffers. Those that share memory do so again after a resume."""

import array
import ctypes
from typing import Any

import numpy as np

_CTYPES: Any = ctypes.c_int.__mro__[-2]
_PLAIN: Any = (ctypes.Array, ctypes.Structure, ctypes.Union, ctypes.c_int.__base__)
_POINTING: Any = (ctypes.c_void_p, ctypes.c_char_p, ctypes.c_wchar_p, ctypes.py_object)


def is_buffer(value: Any) -> bool:
    """Whether its bytes are all that it has, but for attributes."""
    if issubclass(kind := type(value), np.ndarray):
        return not value.dtype.hasobject
    return kind in (bytearray, array.array, memoryview) or _is_plain_data(kind)


def holder_of(value: Any) -> Any:
    """The buffer that has this one's memory as a whole, or None."""
    found, each = None, value
    while (each := _base_of(each)) is not None:
        if is_buffer(each) and type(each) is not memoryview and _is_dense(each):
            found = each
    return found


def lender_of(value: Any) -> Any:
    """What has the memory in the end, such as a tensor."""
    while (base := _base_of(value)) is not None:
        value = base
    return value


def layout_of(value: Any) -> tuple[Any, ...]:
    if isinstance(value, np.ndarray):
        strides = value.strides if holder_of(value) is not None or _is_dense(value) else None
        return type(value), value.shape, value.dtype, strides
    if isinstance(value, memoryview):
        if not value.c_contiguous:
            raise TypeError("it is a memoryview with gaps")
        return memoryview, value.nbytes, value.format.lstrip("<@"), value.shape
    if isinstance(value, _CTYPES):
        return (type(value),)
    return type(value), memoryview(value).nbytes, getattr(value, "typecode", None)


def offset_of(view: Any, holder: Any) -> int:
    return _address_of(view) - _address_of(holder)


def bytes_of(value: Any) -> bytes:
    if isinstance(value, np.ndarray) and not _is_dense(value):
        return np.ndarray.tobytes(value)
    return bytes(_memory_of(value).data)


def view_of(holder: Any, offset: int, layout: tuple[Any, ...]) -> Any:
    kind, *more = layout
    is_flat = not isinstance(holder, np.ndarray) or holder.flags.forc
    if issubclass(kind, np.ndarray):
        memory = holder if is_flat and _lends_itself(holder) else _memory_of(holder)
        return np.ndarray.__new__(kind, more[0], more[1], memory, offset, more[2])
    if kind is memoryview:
        return memoryview(_memory_of(holder))[offset : offset + more[0]].cast(more[1], more[2])
    return kind.from_buffer(_memory_of(holder), offset)


def as_view_of_objects(view: Any) -> tuple[Any, ...] | None:
    base = lender_of(view)
    if (
        base is not view
        and type(base) is np.ndarray
        and view.dtype == base.dtype == object
        and base.flags.forc
    ):
        return base, offset_of(view, base) // view.itemsize, view.shape, view.strides
    return None


def view_of_objects(base: Any, first: int, shape: Any, strides: Any) -> Any:
    return np.lib.stride_tricks.as_strided(base.ravel("K")[first:], shape, strides)


def _lends_itself(holder: Any) -> bool:
    """An array over it must keep it from being resized, and not all types can lend bytes."""
    return isinstance(holder, np.ndarray) and holder.dtype.kind not in "mM"


def filled(live: Any, layout: tuple[Any, ...], data: bytes) -> Any:
    """`live`, if it can take the bytes."""
    kind = layout[0]
    if type(live) is kind and kind in (bytearray, array.array) and len(data) != layout_of(live)[1]:
        live[:] = _made(layout, data)
    elif type(live) is kind and layout_of(live) == layout and holder_of(live) is None:
        if bytes_of(live) == data:
            return live
        if not (_is_dense(live) and (memory := _memory_of(live)).flags.writeable):
            return _made(layout, data)
        memory[:] = np.frombuffer(data, np.uint8)
    else:
        return _made(layout, data)
    return live


def _made(layout: tuple[Any, ...], data: bytes) -> Any:
    kind, *more = layout
    if issubclass(kind, np.ndarray):
        made = np.ndarray.__new__(kind, more[0], more[1], strides=more[2] if data else None)
        _memory_of(made)[:] = np.frombuffer(data, np.uint8)
        return made
    if issubclass(kind, _CTYPES):
        return kind.from_buffer_copy(data)
    if kind is memoryview:
        return memoryview(data).cast(more[1], more[2])
    return array.array(more[1], data) if kind is array.array else bytearray(data)


def _memory_of(value: Any) -> Any:
    """The bytes of a dense buffer, in the order in which they lie."""
    if not isinstance(value, np.ndarray):
        return np.frombuffer(value, np.uint8) if memoryview(value).nbytes else np.empty(0, np.uint8)
    if not value.nbytes:
        return np.empty(0, np.uint8)
    plain = np.ndarray.view(value, np.ndarray)
    return _by_strides(plain).reshape(-1).view(np.uint8)


def _by_strides(plain: Any) -> Any:
    return plain if plain.flags.c_contiguous else plain.transpose(np.argsort(plain.strides)[::-1])


def _is_dense(value: Any) -> bool:
    if not isinstance(value, np.ndarray) or value.flags.forc:
        return True
    return bool(_by_strides(np.ndarray.view(value, np.ndarray)).flags.c_contiguous)


def _address_of(value: Any) -> int:
    if isinstance(value, _CTYPES):
        return ctypes.addressof(value)
    return int(np.asarray(value).ctypes.data)


def _base_of(value: Any) -> Any:
    kind = type(value)
    if issubclass(kind, np.ndarray) or kind.__name__ == "DummyArray":  # As of `as_strided`.
        return value.base
    if kind is memoryview:
        return value.obj
    if not _is_plain_data(kind):
        return None
    kept = value._objects
    lent = kept.values() if isinstance(kept, dict) else [kept]
    base = value._b_base_
    return base if base is not None else next((e for e in lent if type(e) is memoryview), None)


def _is_plain_data(kind: Any) -> bool:
    """Of ctypes, without pointers."""
    if not issubclass(kind, _PLAIN) or issubclass(kind, _POINTING):
        return False
    if issubclass(kind, ctypes.Array):
        return _is_plain_data(kind._type_)
    return all(_is_plain_data(field[1]) for field in getattr(kind, "_fields_", ()))
