"""What the terminal shows of a run besides its steps: its own numbers, and the cores in use."""

import contextlib
import threading
import time
from collections import deque
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from lockstep.client.collect import Progress
from lockstep.protocol.record import Phase, Totals

_TIMES = {"fs": (1e-6, "ns"), "ps": (1e-3, "ns"), "ns": (1.0, "ns"), "tau": (1.0, "tau")}
_DAY_S = 86_400
_WINDOW_S = 5.0
_SPAN_MIN_S = 0.5  # Results can come in a burst, which tells nothing of the speed.
_REMIND_S = 5.0


@contextlib.contextmanager
def loading(file: Path | None) -> Iterator[None]:
    """Says at once that a program is loading, and again, ever more rarely, while that lasts."""
    done, began = threading.Event(), time.monotonic()

    def remind() -> None:
        while not done.wait(max(_REMIND_S, (time.monotonic() - began) / 2)):
            waited_s = time.monotonic() - began
            why = "a first run compiles its kernels, and a large input is parsed"
            click.echo(f"Still getting ready after {waited_s:.0f} s: {why}", err=True)

    if file is not None:
        click.echo(f"Loading {file}", err=True)
        threading.Thread(target=remind, daemon=True).start()
    try:
        yield
    finally:
        done.set()


class _Rate:
    """How fast a rising number has risen over the last few seconds, or its last two values."""

    def __init__(self) -> None:
        self._marks: deque[tuple[float, float]] = deque()

    def add(self, at_s: float, value: float) -> float | None:
        marks = self._marks
        if marks and at_s < marks[-1][0]:  # The run has been resumed.
            marks.clear()
        if not marks or at_s > marks[-1][0]:
            marks.append((at_s, value))
        while len(marks) > 2 and at_s - marks[1][0] >= _WINDOW_S:
            marks.popleft()
        (first_s, first), (last_s, last) = marks[0], marks[-1]
        span_s = last_s - first_s
        return max(last - first, 0.0) / span_s if span_s >= _SPAN_MIN_S else None


class Readout:
    def __init__(self) -> None:
        self._cores, self._clock = (_Rate(), _Rate()), _Rate()
        self._line, self._numbers = b"", ""

    def cores_in_use(self, totals: Totals) -> str:
        """By the simulation's and the analysis's own code, whichever program owns the cores."""
        spent = (*totals.spent, 0.0, 0.0)
        rates = [rate.add(totals.wall_s, spent[side]) for side, rate in enumerate(self._cores)]
        return "" if None in rates else f"in use: {rates[0]:.1f} sim + {rates[1]:.1f} analysis"

    def numbers(self, progress: Progress) -> str:
        """Those of the last result that the program's `readout` names."""
        is_new = progress.line not in (b"", self._line)  # Each fetch begins without a line.
        if not (is_new and progress.manifest and progress.manifest.readout):
            return self._numbers
        self._line, parts = progress.line, []
        values, record = msgspec.json.decode(progress.line), progress.status.record
        # A reader that is catching up gets steps faster than the run made them.
        is_live = record.phase is Phase.RUNNING and progress.written > record.published
        for name, unit in progress.manifest.readout.items():
            if not isinstance(value := values.get(name), int | float):
                continue
            if unit not in _TIMES:
                parts.append(f"{name.replace('_', ' ')} {value:.6g} {unit}".rstrip())
            elif is_live and (speed := self._clock.add(time.monotonic(), value)):
                scale, shown = _TIMES[unit]
                parts.append(f"{float(f'{speed * scale * _DAY_S:.3g}'):,.10g} {shown}/day")
        self._numbers = ", ".join(parts)
        return self._numbers
