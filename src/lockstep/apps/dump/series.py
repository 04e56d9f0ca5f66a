"""A series of files that may grow at its end, and that is read where it lies.

Such files need not travel, so nothing limits their size. Checksums show if they change. See
journal/a-run-s-past.md.
"""

import glob
import os
import re
from collections.abc import Iterable, Sequence
from pathlib import Path

import xxhash

import lockstep
from lockstep import ProgramError

READ = "frames to read"  # In the identity, where it may change.


def in_order(names: Iterable[str]) -> list[str]:
    """Of their numbers, so that `dump.900` comes before `dump.1000`."""

    def by_numbers(name: str) -> list[int | str]:
        return [int(each) if at % 2 else each for at, each in enumerate(re.split("([0-9]+)", name))]

    return sorted(names, key=by_numbers)


def find(pattern: str) -> list[Path]:
    """What a name or a shell pattern means where the run is submitted, also on the nodes."""

    def look() -> list[str]:
        folder, name = lockstep.program_folder(), os.path.expanduser(pattern)  # noqa: PTH111
        names = [name] if (folder / name).exists() else glob.glob(name, root_dir=folder)  # noqa: PTH207
        if not names:
            raise ProgramError(f"no file matches {pattern!r}")
        return [str((folder / each).resolve()) for each in in_order(names)]

    return [*map(Path, lockstep.computed_once(("files of", pattern), look, list[str]))]


def require_visible(paths: Iterable[Path]) -> None:
    for path in paths:
        try:
            path.open("rb").close()  # `access` knows nothing of confinement.
        except OSError as error:
            raise ProgramError(
                f"{path} cannot be read here: {error.strerror}. It does not travel, so on a "
                "cluster it must lie in a folder that all nodes share, and that programs may read"
            ) from None


def identity_of(checksums: Sequence[bytes]) -> dict[str, str]:
    """Given one for each step. It raises if those of the run's earlier steps have changed."""

    def entry(count: int) -> str:
        return f"{count} {xxhash.xxh3_128_hexdigest(b''.join(checksums[:count]))}"

    if (known := lockstep.earlier_identity().get(READ)) and known != entry(int(known.split()[0])):
        raise ProgramError(
            "the frames that this run has had have changed: "
            "a series may only grow at its end, so choose another output folder"
        )
    return {READ: entry(len(checksums))}
