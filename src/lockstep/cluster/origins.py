"""Which of a batch job's checkpoints can be trusted."""

import itertools
from pathlib import Path

from lockstep.client import checkpoint
from lockstep.client.checkpoint import Checkpoint
from lockstep.errors import LockstepError
from lockstep.protocol.bulk import Damaged


def step_of(path: Path) -> int:
    return int(path.name.removeprefix("step-"))


def load(path: Path) -> Checkpoint:
    """Raises `Damaged` for any flaw that shows without reading the pieces' contents."""
    try:
        origin = Checkpoint.find(path)
        if origin.head.origin.step != step_of(path):
            raise Damaged(f"{path} holds step {origin.head.origin.step}")
        spec, manifest = origin.head.spec, origin.program().manifest
        if (spec.partitions, spec.identity) != (manifest.partitions, manifest.identity):
            raise Damaged(f"{path} describes another program than it holds")
        origin.copies()
    except (FileNotFoundError, IsADirectoryError, EOFError) as error:
        raise Damaged(f"{path} is damaged: {error}") from None
    return origin


def set_aside(path: Path, why: str = "damaged") -> Path:
    names = (path.with_name(f"{why}-{path.name}-{number}") for number in itertools.count(1))
    return path.rename(next(name for name in names if not name.exists()))


def set_damaged_aside(folder: Path) -> list[str]:
    """So that none blocks the next checkpoint, or is kept in place of a sound one."""
    said = []
    for path in checkpoint.saved_in(folder):
        try:
            load(path)
        except Damaged as error:
            if path.exists():
                said.append(f"{error}, so it is renamed to {set_aside(path).name}.")
        except (LockstepError, OSError):
            continue  # That says nothing about the checkpoint.
    return said
