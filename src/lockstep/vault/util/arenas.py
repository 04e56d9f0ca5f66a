"""The vault's views of its agent's arenas: one for each run that is at work."""

from lockstep.board import Window
from lockstep.protocol.arena import Source


class Arenas:
    """A view is kept between requests, since mapping its pages costs as much as copying them."""

    def __init__(self) -> None:
        self._open: dict[str, tuple[Source, Window]] = {}

    def window(self, run: str, source: Source | None) -> Window | None:
        if source is None:
            return None
        if run not in self._open or self._open[run][0] != source:
            self._open[run] = (source, Window(source.arena, writable=True))
        return self._open[run][1]

    def forget(self, run: str) -> None:
        self._open.pop(run, None)
