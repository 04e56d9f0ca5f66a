"""How a cluster's hosts were started, which is how they are stopped."""

import os
from collections.abc import Sequence
from pathlib import Path

import msgspec

from lockstep.cluster.hosts import remote
from lockstep.cluster.hosts.hosts import ClusterFile, Share
from lockstep.durable import write_private
from lockstep.errors import LockstepError, check_format

LAUNCH_FORMAT = 1
FILE = "launch.json"


class Launch(msgspec.Struct):
    cluster: ClusterFile
    shares: list[Share]  # Also of hosts that have left the file, and may still run or have data.
    slurm: bool = False
    format: int = LAUNCH_FORMAT
    stopped: list[str] = []  # The hosts that a stop has dealt with since their last start.
    folder: str = ""  # The state folder in which the start was made.

    def ask(self, shares: Sequence[Share], action: str) -> dict[str, remote.Outcome]:
        way = remote.through_slurm if self.slurm else remote.over_ssh
        return way(self.cluster, shares, action)

    def act(self, shares: Sequence[Share], action: str) -> dict[str, str]:
        """Returns what went wrong, by host."""
        return {
            name: text for name, (worked, text) in self.ask(shares, action).items() if not worked
        }

    def check(self, shares: list[Share]) -> dict[str, str]:
        """Under Slurm, a host that does not run may simply not have begun yet."""
        return {k: v for k, v in self.act(shares, "check").items() if "not running" not in v}

    def running(self, shares: Sequence[Share]) -> list[str]:
        answers = self.ask([each for each in shares if each.name not in self.stopped], "runs")
        return [
            name for name, (worked, text) in answers.items() if worked and text.endswith("yes\n")
        ]

    def write(self, state: Path) -> None:
        write_private(state / FILE, msgspec.json.encode(self))

    def remember(self, state: Path) -> list[str]:
        """For a start. It keeps the hosts that have left the file, and returns those it drops."""
        before = recall(state) or self
        foreign = before.foreign_to(self.shares, state)
        known = {*self.cluster.hosts, *foreign}
        left = [each for each in before.shares if each.name not in known]
        stopped = [name for name in before.stopped if name not in known]
        msgspec.structs.replace(
            self, shares=self.shares + left, stopped=stopped, folder=str(state.resolve())
        ).write(state)
        return [name for name in foreign if name not in self.cluster.hosts]

    def foreign_to(self, shares: Sequence[Share], state: Path) -> list[str]:
        """The hosts whose data `shares` lack, if those may be a second cluster with these keys.

        A cluster that moves to other hosts is started on both in between, from its own folder.
        """
        places = {(each.name, each.data) for each in shares}
        others = [each.name for each in self.shares if (each.name, each.data) not in places]
        original = Path(self.folder or state)
        is_there = os.path.exists(original / FILE)  # noqa: PTH110 (it may be another account's)
        is_copy = is_there and not original.samefile(state)
        return others if is_copy or set(others).issuperset(self.cluster.hosts) else []


def recall(state: Path) -> Launch | None:
    try:
        launch = msgspec.json.decode((state / FILE).read_bytes(), type=Launch)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise LockstepError(f"{state / FILE} is damaged: {error}") from None
    check_format(launch.format, LAUNCH_FORMAT, state)
    return launch
