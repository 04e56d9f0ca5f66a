"""How a cluster's hosts were started, which is how they are stopped."""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from lockstep.cluster import remote
from lockstep.cluster.hosts import ClusterFile, Share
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

    def remember(self, state: Path) -> None:
        """For a start. It keeps what the record says of the hosts that have left the file."""
        before = recall(state) or self
        left = [each for each in before.shares if each.name not in self.cluster.hosts]
        stopped = [name for name in before.stopped if name not in self.cluster.hosts]
        msgspec.structs.replace(self, shares=self.shares + left, stopped=stopped).write(state)


def recall(state: Path) -> Launch | None:
    try:
        launch = msgspec.json.decode((state / FILE).read_bytes(), type=Launch)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise LockstepError(f"{state / FILE} is damaged: {error}") from None
    check_format(launch.format, LAUNCH_FORMAT, state)
    return launch
