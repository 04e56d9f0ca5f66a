"""The line that shows a run's progress, and the words that sum it up."""

import shutil
import sys
import time
from collections import deque
from collections.abc import Mapping
from typing import Any, Self

import click

from lockstep.cli.readout import Readout
from lockstep.cli.terminal import tell
from lockstep.client.collect import Progress
from lockstep.protocol.record import Phase
from lockstep.words import count

_BAR_WIDTH = 16
_REDRAW_S = 0.1
_STALL_S = 3.0  # Beyond two steps. The old pace then says nothing of the time left.
_PLAIN_S = (1.0, 60.0)


class LiveLine:
    """Redraws two lines on a terminal. Elsewhere it prints lines, ever more rarely."""

    def __init__(self) -> None:
        self._terminal = sys.stderr.isatty()
        self._began = time.monotonic()
        self._shown_at = 0.0
        self._shown = ""
        self._readout = Readout()
        self._marks: deque[tuple[float, int]] = deque(maxlen=20)  # Recent times, and steps done.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._erase()

    def __call__(self, progress: Progress) -> None:
        now = time.monotonic()
        marks = self._marks
        if not marks or (progress.written > marks[-1][1] and now - marks[-1][0] > 0.5):
            marks.append((now, progress.written))
        self._readout.numbers(progress)  # Its speed needs the time at which each result came.
        plain_s = min(max((now - self._began) / 30, _PLAIN_S[0]), _PLAIN_S[1])
        if now - self._shown_at < (_REDRAW_S if self._terminal else plain_s):
            return
        line = self._line(progress)
        if line != self._shown and self._terminal:
            # Wrapping is off meanwhile, so that a narrow terminal cuts the line short.
            tell(f"{self._erasure()}\x1b[?7l{line}\x1b[?7h", nl=False)
        elif line != self._shown:
            tell(line)
        self._shown, self._shown_at = line, now

    def print_above(self, node: str, line: str) -> None:
        self._erase()
        tell(f"{node}: {line}")

    def _erase(self) -> None:
        if self._terminal and self._shown:
            tell(self._erasure(), nl=False)
            self._shown = ""

    def _erasure(self) -> str:
        return "\r\x1b[K" + "\x1b[A\x1b[K" * self._shown.count("\n")

    def _line(self, progress: Progress) -> str:
        status, record = progress.status, progress.status.record
        # Results come straight from the nodes, and can be ahead of the leader's last status.
        saved, steps = max(record.saved + 1, progress.written), record.spec.steps
        parts = [
            f"simulated {max(status.simulated + 1, saved)}, saved {saved}, "
            f"published {progress.written}/{steps}"
        ]
        details = [plain(self._readout.numbers(progress))]
        if record.phase is Phase.RUNNING:
            lag = saved - max(record.published + 1, progress.written)
            parts += [self._split(*status.cores), f"lag {lag}"]
            details.append(self._readout.cores_in_use(record.totals))
            if left := self._time_left(steps - progress.written):
                parts.append(f"{left} left")
        else:
            starting = record.phase is Phase.RECOVERING and not record.totals.recoveries
            parts.append("starting" if starting else record.phase)
        if (note := progress.trouble or status.reason) not in ("", parts[-1]):
            parts.append(click.style(plain(note), dim=True))
        lines = (" | ".join(filter(None, each)) for each in (parts, details))
        return ("\n" if self._terminal else " | ").join(filter(None, lines))

    def _split(self, simulation: int, analysis: int) -> str:
        if not self._terminal or shutil.get_terminal_size().columns < 100:
            return f"cores {simulation} sim + {analysis} analysis"
        left = round(_BAR_WIDTH * simulation / max(simulation + analysis, 1))
        return click.style(f"sim {simulation} {'█' * left}", fg="blue") + click.style(
            f"{'▒' * (_BAR_WIDTH - left)} {analysis} analysis", fg="yellow"
        )

    def _time_left(self, steps: int) -> str:
        if len(self._marks) < 3:  # The first mark includes the start.
            return ""
        (first_s, first), (last_s, last) = self._marks[1], self._marks[-1]
        step_s = (last_s - first_s) / (last - first)
        stalled = time.monotonic() - last_s > _STALL_S + 2 * step_s
        return "" if stalled else duration(steps * step_s)


def plain(text: str) -> str:
    """Other people's text, on one line and without terminal commands."""
    return "".join(each if each.isprintable() else " " for each in text)


def duration(seconds: float) -> str:
    minutes, seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    return f"{hours}:{minutes:02}:{seconds:02}" if hours else f"{minutes}:{seconds:02}"


def sum_up(summary: Mapping[str, Any]) -> str:
    steps = count(summary["steps"], "step")
    if first := summary["first_step"]:
        steps += f" (the figures are from step {first:,} on)"
    labels = f" [{', '.join(summary['labels'])}]" if summary.get("labels") else ""
    why = f"\nMost of the time: {summary['diagnosis']}." if summary.get("diagnosis") else ""
    return (
        f"Published {steps} in {summary['wall_s']:.1f} s: efficiency {summary['efficiency']:.2f}, "
        f"lag at most {summary['lag_max']}, {count(summary['cores_moved'], 'core')} moved.{labels}"
    ) + why
