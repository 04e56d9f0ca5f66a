"""Passes what a rank prints on to the node's log."""

import contextlib
import os
import selectors

from lockstep.worker import prints

_TAIL_BYTES = 2000


class Printed:
    """One standard stream. Unlike a socket or the log itself, a pipe is safe to open by name."""

    def __init__(self, stream: int) -> None:
        self._stream, self._tail = stream, b""
        self._ours, self._theirs = os.pipe()
        os.set_blocking(self._ours, False)

    def adopt(self) -> None:
        """In the rank."""
        os.dup2(self._theirs, self._stream)
        os.close(self._theirs)
        self.close()

    def watch(self, selector: selectors.BaseSelector) -> None:
        """In the launcher."""
        os.close(self._theirs)
        self._selector = selector
        selector.register(self._ours, selectors.EVENT_READ, self.pass_on)

    def pass_on(self) -> None:
        with contextlib.suppress(BlockingIOError, KeyError):
            if not (data := os.read(self._ours, 1 << 20)):  # All that a pipe can hold.
                self._selector.unregister(self._ours)
            self._tail = (self._tail + data)[-_TAIL_BYTES:]
            prints.write(self._stream, data)

    def last_words(self) -> str:
        self.pass_on()
        text = self._tail.decode(errors="replace").strip()
        return text and f"\nIts standard error ended with:\n{text}"

    def close(self) -> None:
        os.close(self._ours)
