"""Judges a replay: a script computed again from its start, since its snapshot cannot be loaded.

A memory image fits one build of LAMMPS. The atoms and thermo columns beside it fit any, and show
whether the replay has found the trajectory that the run published.
"""

import contextlib
import hashlib
import os
import sys
import time
import zipfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from lockstep import ProgramError
from lockstep.apps.atoms import snapshot
from lockstep.apps.kernels import drafts
from lockstep.apps.lammps.driver.interpreter import Cursor
from lockstep.apps.lammps.image import Image, instance, ranks

NOT_COMPARED = "it rounds otherwise, and the steps since the last state cannot be compared"

_BLOCKS = (snapshot.IDS, snapshot.POSITIONS, snapshot.IMAGES)
_TOLERANCE = 1e-5
"""Of the mean distance between atoms, or of a thermo column. Chaos soon takes a replay past it."""
_ZERO = 1e-9  # A column such as the total momentum is all rounding.
_SAY_EVERY_S = 60
_SAVE_EVERY_S = 120


class Progress:
    """How far a replay has come. It is no step, and may need longer than a batch job lasts.

    The user's cache keeps it, under a digest of the snapshot to arrive at and of the new build.
    """

    def __init__(self, format_: int, pages: NDArray[np.int64], state: bytes) -> None:
        digest = hashlib.sha256(f"{format_} {instance.build_id()}".encode() + state)
        digest.update(np.ascontiguousarray(pages).data)
        cache = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache").expanduser()
        self._path = cache / "lockstep" / f"replay-{digest.hexdigest()[:32]}.npz"
        self._saved_at = time.monotonic()

    def load(self) -> tuple[int, Image, Cursor] | None:
        """So many steps are done, by all ranks."""
        found = self._read()
        done = found[0] if found else 0
        return None if ranks.anywhere(done != ranks.broadcast(done)) else found

    def _read(self) -> tuple[int, Image, Cursor] | None:
        """The archive's checksums reveal a damaged file."""
        try:
            with self._path.open("rb") as file, np.load(file) as found:
                done, contents, cursor = msgspec.msgpack.decode(
                    found["rest"].tobytes(), type=tuple[int, bytes, Cursor]
                )
                return done, Image(found["pages"], contents), cursor
        except (OSError, ValueError, KeyError, EOFError, zipfile.BadZipFile):
            return None

    def is_due(self) -> bool:
        return ranks.anywhere(time.monotonic() - self._saved_at >= _SAVE_EVERY_S)

    def save(self, done: int, image: Image, cursor: Cursor) -> None:
        rest = np.frombuffer(msgspec.msgpack.encode((done, image.contents, cursor)), np.uint8)
        try:
            self._path.parent.mkdir(0o700, parents=True, exist_ok=True)
            with drafts.replacing(self._path) as file:
                np.savez(file, pages=image.pages, rest=rest)
        except OSError as error:
            _say(f"The replay cannot keep its progress, so a fault makes it begin again: {error}")
        self._saved_at = time.monotonic()

    def remove(self) -> None:
        with contextlib.suppress(OSError):
            self._path.unlink()


def steps(script: str, first: int, count: int) -> Iterator[int]:
    """Counts the steps of a replay, and says why it takes long."""
    _say(
        f"{script}: this LAMMPS cannot load the snapshot of step {count - 1}, so the script is "
        "computed again up to there. That takes as long as it first did. If only some nodes have "
        "this build of LAMMPS, install it on all of them."
    )
    if first:
        _say(f"{script}: an earlier replay has done {first:,} of those steps")
    began = said = time.monotonic()
    for step in range(first, count):
        yield step
        if (now := time.monotonic()) - said > _SAY_EVERY_S:
            said, left_min = now, (now - began) / (step + 1 - first) * (count - step - 1) / 60
            _say(f"{script}: replayed {step + 1:,} of {count:,} steps; {left_min:,.0f} min to go")


def compare(saved: Mapping[str, Any], replayed: Mapping[str, Any]) -> tuple[str, bool]:
    """How the replay differs, if it does by more than rounding, and whether it is exact."""
    was, now = ({"report": each["report"], **_atoms_of(each)} for each in (saved, replayed))
    is_exact = all(np.array_equal(was.get(name, ()), now.get(name, ())) for name in _BLOCKS)
    return ranks.broadcast((_difference(was, now), is_exact))


def _atoms_of(blocks: Mapping[str, Any]) -> dict[str, Any]:
    """Rank 0 gets those of all ranks."""
    if blocks.get(snapshot.IDS) is None:
        return {}
    parts = {name: ranks.gather(blocks[name]) for name in _BLOCKS}
    return {name: np.concatenate(each) for name, each in parts.items() if each}


def judge(script: str, difference: str, may_differ: bool) -> dict[str, str]:
    """The values that the step must publish, so that its reader sees a break in the trajectory."""
    if not difference:
        _say(f"{script}: the replay has arrived at the saved state, and the run goes on")
        return {}
    if not may_differ:
        raise ProgramError(
            f"{script} was saved by another build of LAMMPS, and its replay with this one took "
            f"another trajectory: {difference}. Nothing is lost. To go on with the saved "
            "trajectory, resume with the build that saved it. To go on with the replay's, "
            "set replay_may_differ = true"
        )
    _say(f"{script}: the run goes on with the replay's trajectory: {difference}")
    return {"trajectory_changed": difference}


def _difference(saved: Mapping[str, Any], replayed: Mapping[str, Any]) -> str:
    was, now = saved["report"], replayed["report"]
    names = ["timestep", "atoms"]
    has_atoms = all(each.get(snapshot.IDS) is not None for each in (saved, replayed))
    if not has_atoms:
        names += [name for name, value in was.values.items() if isinstance(value, float)]
    for name in names:
        old, new = was.values.get(name), now.values.get(name)
        if old is not None and new is not None and not _is_close(old, new):
            return f"{name} is {new:.9g}, and was {old:.9g}"
    if not has_atoms:
        return ""
    distance = float(np.linalg.norm(_unwrapped(saved) - _unwrapped(replayed), axis=1).max())
    spacing = was.box.spacing(len(saved[snapshot.IDS]))
    if distance <= _TOLERANCE * spacing:
        return ""
    return f"atoms are up to {distance:.3g} from their saved places"


def _is_close(old: float, new: float) -> bool:
    if isinstance(old, int):
        return old == new
    return bool(np.isclose(old, new, _TOLERANCE, _ZERO, equal_nan=True))


def _unwrapped(blocks: Mapping[str, Any]) -> NDArray[np.float64]:
    ids, positions, images = (blocks[name] for name in _BLOCKS)
    places: NDArray[np.float64] = positions + blocks["report"].box.prism.shifts(images)
    return places[np.argsort(ids)]


def _say(text: str) -> None:
    if not ranks.number():
        print(text, file=sys.stderr, flush=True)
