"""Follows what a local run's tasks print. The nodes' logs are files here, so it needs no links."""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path

from lockstep import beats
from lockstep.file_system import LOCAL
from lockstep.vault.store.logs import Logs

Listener = Callable[[str, str], None]
"""Is given a node's name and a line."""

_POLL_S = 0.25
_POLL_BYTES_MAX = 1 << 20


class Prints:
    def __init__(self, nodes: Path, listener: Listener) -> None:
        """What the logs hold already is from before a resume, and is left out."""
        self._nodes = nodes
        self._listener = listener
        self._offsets = {log: log.stat().st_size for log in nodes.glob(_pattern("*"))}
        self._poll_at = 0.0

    def poll(self, run: str) -> None:
        if (began := time.monotonic()) >= self._poll_at:
            self.flush(run)
            # Hundreds of nodes, or a flood, must not keep the caller from its results.
            self._poll_at = began + max(_POLL_S, 50 * (time.monotonic() - began))

    def flush(self, run: str) -> None:
        for log in sorted(self._nodes.glob(_pattern(run))):
            with suppress(FileNotFoundError):
                lines = self._new_lines(log)
                for line in lines.decode(errors="replace").splitlines():
                    self._listener(log.relative_to(self._nodes).parts[0], line)

    def _new_lines(self, log: Path) -> bytes:
        size, offset = log.stat().st_size, self._offsets.get(log, 0)
        if size == offset:
            return b""
        start = max(offset if offset < size else 0, size - _POLL_BYTES_MAX)  # Rotation empties it.
        with log.open("rb") as file:
            file.seek(start)
            lines, newline, _ = file.read(size - start).rpartition(b"\n")
        self._offsets[log] = start + len(lines + newline)
        skipped = b"[some output is skipped here; see `lockstep logs`]\n" * (start > offset)
        return skipped + lines + newline


def printed(nodes: Path, run: str, is_running: Callable[[], bool]) -> Iterator[tuple[str, str]]:
    """All that the nodes' folders have, and what they get for as long as the run `is_running`."""
    offsets, rests = Counter[str](), defaultdict[str, bytes](bytes)
    while True:
        goes_on = is_running()
        for path in sorted(nodes.glob(_pattern(run))):
            node, logs = path.relative_to(nodes).parts[0], Logs(LOCAL, path.parent, lambda _: None)
            while (part := logs.read("output", offsets[node])).data:
                *lines, rests[node] = (rests[node] + part.data).split(b"\n")
                offsets[node] = part.end
                yield from ((node, line.decode(errors="replace")) for line in lines)
        if not goes_on:
            break
        time.sleep(beats.wait_s(_POLL_S))
    yield from ((node, rest.decode(errors="replace")) for node, rest in rests.items() if rest)


def _pattern(run: str) -> str:
    return f"*/runs/{run}/logs/output.log"
