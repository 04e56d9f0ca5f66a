"""Brings the files that a result only names."""

from collections.abc import Callable

from lockstep.client.copies import Fetcher, Places
from lockstep.client.leader import Leader
from lockstep.output.joining import Joining
from lockstep.protocol.client import Inspect
from lockstep.protocol.record import Kind
from lockstep.words import few


class Files:
    """Close it after use."""

    def __init__(
        self, leader: Leader, run: str, go_on: Callable[[str], bool], follows: bool = False
    ) -> None:
        """`go_on` is asked often, and told what the download waits for."""
        self._leader, self._run = leader, run
        self._fetcher = Fetcher(leader, go_on, run * follows)
        self.close = self._fetcher.close

    def fill(self, files: Joining) -> str:
        """A `joining.Fill`."""

        def locate() -> Places:
            record = self._leader.ask(Inspect(self._run)).record
            return Places.at_homes(record, Kind.WRITTEN, files.step)

        return self._fetcher.fill(
            files, locate, lambda: f"a part of {few(sorted(files.incomplete))}"
        )
