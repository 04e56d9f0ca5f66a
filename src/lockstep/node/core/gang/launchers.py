"""One run's launchers on a node, across its attempts. See journal/lasting-ranks.md."""

from collections.abc import Set

from lockstep.node.core.effects import Effect, TellLauncher
from lockstep.protocol.work import Abandon, Dismiss, Turn


class Launchers:
    """Each has the name of its launch. That of a lasting gang serves the next launch too."""

    def __init__(self, run: str, out: list[Effect]) -> None:
        self._run, self._out = run, out
        self._lasts: dict[str, bool] = {}  # For those whose launch goes on.
        self._spare = ""  # One whose launch is over.

    def on_begun(self, turn: Turn) -> None:
        """It has its cores, so every turn before it has ended."""
        if turn.launch:
            self._lasts[turn.launcher] = turn.launch.is_lasting
            turn.heir_of, self._spare = self._spare, ""

    def follow(self, wanted: Set[str], expects_launch: bool) -> None:
        """Lets go of those that are no longer `wanted`."""
        for name in sorted(self._lasts.keys() - wanted):
            if self._lasts.pop(name) and expects_launch and not self._spare:
                self._spare = name
                self._out.append(TellLauncher(self._run, name, Abandon()))
            else:
                self._out.append(TellLauncher(self._run, name, Dismiss()))
        if not expects_launch:
            self._dismiss_spare()

    def distrust(self) -> None:
        """The next launch gets new processes, since the memory of these is in doubt."""
        self._lasts = dict.fromkeys(self._lasts, False)
        self._dismiss_spare()

    def _dismiss_spare(self) -> None:
        if self._spare:
            self._out.append(TellLauncher(self._run, self._spare, Dismiss()))
            self._spare = ""
