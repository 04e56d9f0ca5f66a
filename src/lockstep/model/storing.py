"""Bytes of a file that stay with the partition that made them, while only their place travels."""

from collections.abc import Mapping
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from lockstep.errors import ProgramError
from lockstep.model import context
from lockstep.protocol.result import Extent

IN_RESULT_BYTES_MAX = 1 << 20
"""A step that stores no more than this, in all partitions together, has it in its result."""

Bytes = NDArray[np.uint8]
Blocks = Mapping[tuple[int, str], bytes]
"""By partition and name."""


class Stored:
    """Stands for bytes that were given to `step.store`. `+` joins it with others and with bytes."""

    def __init__(self, step: int, parts: tuple[bytes | Extent, ...]) -> None:
        """It is no dataclass, whose fields would pass for a value that can be published."""
        self.step, self.parts = step, parts

    def __len__(self) -> int:
        return sum(map(len, self.parts))

    def __add__(self, other: "bytes | Stored") -> "Stored":
        if isinstance(other, Stored):
            return Stored(self.step, self.parts + other.of_step(self.step).parts)
        return Stored(self.step, (*self.parts, bytes(memoryview(other))))

    def __radd__(self, other: bytes) -> "Stored":
        return Stored(self.step, (bytes(memoryview(other)), *self.parts))

    def of_step(self, step: int) -> "Stored":
        if step != self.step:
            raise ProgramError(
                f"what step {self.step} has stored cannot be published in step {step}: "
                "carry the bytes themselves"
            )
        return self

    def read(self, blocks: Blocks) -> bytes:
        return b"".join(
            blocks[each.partition, each.block][each.offset : each.offset + each.nbytes]
            if isinstance(each, Extent)
            else each
            for each in self.parts
        )


def lay_out(step: int, partition: int, name: str, data: Any) -> tuple[Bytes, Stored | list[Stored]]:
    """A block of the written copy, and what stands for `data`."""
    is_list = isinstance(data, list | tuple)
    arrays = [_as_array(each) for each in (data if is_list else [data])]
    block, stored, at = context.empty(sum(map(len, arrays)), np.uint8), [], 0
    for each in arrays:
        block[at : at + len(each)] = each
        extent = Extent(partition, name, at, len(each), xxhash.xxh3_128_digest(each.data))
        stored.append(Stored(step, (extent,)))
        at += len(each)
    return block, stored if is_list else stored[0]


def count_bytes(blocks: dict[str, Bytes]) -> int:
    return sum(map(len, blocks.values()))


def choose(
    total: int, partition: int, blocks: dict[str, Bytes]
) -> tuple[bool | None, Blocks | None]:
    """Either True, for a step with written copies, or the bytes that go into the result."""
    if total > IN_RESULT_BYTES_MAX:
        return True, None
    return None, {(partition, name): block.tobytes() for name, block in blocks.items()}


def _as_array(data: Any) -> Bytes:
    if not isinstance(data, bytes | bytearray | np.ndarray) or (
        isinstance(data, np.ndarray) and data.dtype.hasobject
    ):
        raise ProgramError(
            f"store() takes bytes, a numeric array or a list of those, not {type(data).__name__}"
        )
    if isinstance(data, np.ndarray):
        return np.ascontiguousarray(data).reshape(-1).view(np.uint8)
    return np.frombuffer(data, np.uint8)
