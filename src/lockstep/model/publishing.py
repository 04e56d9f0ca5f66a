"""Turns what an analysis publishes into a result: one line of JSON, and files."""

import io
import re
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np

from lockstep.errors import ProgramError
from lockstep.model.storing import Blocks, Stored
from lockstep.protocol import not_finite, result
from lockstep.protocol.result import RESULT_BYTES_MAX, RESULT_FORMAT, Extent, Receipt, Result

_FILE_NAME_BYTES_MAX = 255
_NONE_STORED: Blocks = {}
_IMAGE_SUFFIXES = (".png", ".jpg", ".jpeg")


@dataclass(frozen=True)
class File:
    """Publish this to get a file in the output folder. Images go to frames/, others to files/."""

    data: bytes | Stored
    suffix: str

    def __post_init__(self) -> None:
        if not re.fullmatch(r"(\.\w{1,16}){1,3}", self.suffix):
            raise ProgramError(f"a file's suffix looks like '.txt', not {self.suffix!r}")


def pack_result(
    step: int,
    snapshot: bytes,
    before: Receipt | None,
    published: list[tuple[str | None, Any]],
    stored: Blocks | None = _NONE_STORED,
) -> tuple[bytes, Receipt]:
    """Without the `stored` bytes, it only names the files that are made of them."""
    values: dict[str, Any] = {"step": step}
    files: dict[str, bytes] = {}
    joined: dict[str, list[bytes | Extent]] = {}
    marks: dict[str, not_finite.Marks] = {}
    for name, value in _entries(published):
        if name in values or name == not_finite.NAME:
            raise ProgramError(f"the result already has a value named {name!r}")
        if (file := _as_file(value)) is not None:
            value = _path(name, step, file.suffix)
            if not isinstance(data := file.data, Stored):
                files[value] = bytes(data)
            elif stored is None:
                joined[value] = [*filter(len, data.of_step(step).parts)]
            else:
                files[value] = data.of_step(step).read(stored)
        values[name] = _json(name, value)
        if b"null" in bytes(values[name]) and (found := _marks(value)):
            marks[name] = found
    if marks:
        values[not_finite.NAME] = marks
    previous = before.hash if before else b""
    line = msgspec.json.encode(values)
    held = step, snapshot, previous, line, files
    packed = result.pack(Result(*held, RESULT_FORMAT, joined) if stored is None else Result(*held))
    if len(packed) > RESULT_BYTES_MAX:
        raise ProgramError(
            f"a result has at most {RESULT_BYTES_MAX:,} bytes, not {len(packed):,}: "
            "give the bytes of its files to step.store()"
        )
    return packed, result.receipt_of(packed)


def bytes_of(name: object, value: Any) -> bytes:
    """Equal for values that are published alike."""
    if isinstance(value, Mapping):
        return msgspec.msgpack.encode(
            [(str(key), bytes_of(key, each)) for key, each in value.items()]
        )
    file = _as_file(value)
    if file is None:
        return bytes(_json(str(name), value))
    if isinstance(file.data, Stored):
        return b"".join(e.digest if isinstance(e, Extent) else e for e in file.data.parts)
    return bytes(file.data)


def _entries(published: list[tuple[str | None, Any]]) -> list[tuple[str, Any]]:
    entries = []
    for name, value in published:
        if name is not None:
            entries.append((name, value))
        elif isinstance(value, Mapping):
            entries += value.items()
        else:
            raise ProgramError(f"publish_all() needs a dict, not {type(value).__name__}")
    return entries


def _as_file(value: Any) -> File | None:
    if isinstance(value, bytes | Stored):
        return File(value, ".bin")
    if (
        isinstance(value, np.ndarray)
        and value.dtype == np.uint8
        and value.shape[2:] in [(3,), (4,)]
    ):
        from PIL import Image  # Most workers never need it.

        png = io.BytesIO()
        Image.fromarray(value).save(png, "PNG", compress_level=1)
        return File(png.getvalue(), ".png")
    return value if isinstance(value, File) else None


def _path(name: str, step: int, suffix: str) -> str:
    if not re.fullmatch(r"\w[\w .-]{0,99}", name):
        raise ProgramError(f"{name!r} names a file: use letters, digits, spaces, '.', '-' and '_'")
    if len((file := f"{name}-{step:06d}{suffix}").encode()) > _FILE_NAME_BYTES_MAX:
        raise ProgramError(
            f"{name!r} is too long for a file, whose name has at most {_FILE_NAME_BYTES_MAX} bytes"
        )
    return f"{'frames' if suffix in _IMAGE_SUFFIXES else 'files'}/{file}"


def _json(name: str, value: Any) -> msgspec.Raw:
    try:
        return msgspec.Raw(msgspec.json.encode(value, enc_hook=_plain))
    except TypeError as error:
        raise ProgramError(f"{name!r} cannot be published as JSON: {error}") from None


def _marks(value: Any) -> not_finite.Marks:
    return not_finite.marks_of(msgspec.to_builtins(value, enc_hook=_plain, str_keys=True))


def _plain(value: Any) -> Any:
    if isinstance(value, np.floating):
        return float(value)  # `tolist` leaves a long double as it is.
    if isinstance(value, np.complexfloating):
        raise TypeError("it holds a complex")
    if isinstance(value, np.ndarray | np.generic):
        return value.tolist()
    if isinstance(value, Stored):
        raise TypeError("it holds stored bytes: join them with +, or give each a name of its own")
    raise TypeError(f"it holds a {type(value).__name__}")
