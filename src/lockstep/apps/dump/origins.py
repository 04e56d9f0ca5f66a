"""What an output folder says of the dumps in its files/, which state neither units nor times."""

import contextlib
import json
from pathlib import Path

from msgspec import Struct


class Told(Struct):
    units: str  # Empty if they are not known.
    times: list[float | None]  # Of each file.


def told_of(paths: list[Path]) -> Told:
    out, units, times = paths[0].parent.parent, "", dict[Path, float | None]()
    with contextlib.suppress(OSError, ValueError, LookupError):
        identity = json.loads((out / "run.json").read_text("utf-8-sig"))["identity"]
        with (out / "results.jsonl").open("rb") as lines:
            for line in map(json.loads, lines):
                for key, name in line.items():
                    if key.rpartition(".")[2] == "dump" and isinstance(name, str):
                        times[out / name] = _time_of(key, line)
    if all(path in times for path in paths):
        units = identity.get("units", "").strip('"')
    return Told(units, [times.get(path) for path in paths])


def _time_of(key: str, line: dict[str, object]) -> float | None:
    """A replica's values begin with its name."""
    time = line.get(f"{key.partition('.')[0]}.time", line.get("time"))
    return time if isinstance(time, int | float) else None
