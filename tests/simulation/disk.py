"""What a node's disk holds. It outlives the node's processes, but not every fault."""

from dataclasses import dataclass, field, replace

from lockstep.protocol.deletions import Deletions
from lockstep.protocol.record import Copy, Term
from lockstep.vault.rules import Urgency


@dataclass(frozen=True)
class File:
    copy: Copy
    blobs: dict
    synced: bool = True
    corrupt: bool = False


@dataclass
class Disk:
    term: Term = field(default_factory=Term)
    records: dict = field(default_factory=dict)
    files: dict = field(default_factory=dict)  # Pieces and carried state, by key.
    results: dict = field(default_factory=dict)  # And kept pieces.
    deletions: Deletions = field(default_factory=Deletions)
    drains: dict = field(default_factory=dict)
    bundles: set = field(default_factory=set)
    unreadable: bool = False  # It has files so ruined that nothing says what they held.

    def image(self):
        held = {name: getattr(self, name).copy() for name in ("records", "files", "results")}
        return replace(self, bundles=self.bundles.copy(), **held)

    def lose_power(self):
        for shelf in (self.files, self.results):
            for key in [key for key, file in shelf.items() if not file.synced]:
                del shelf[key]


@dataclass
class Drive:
    """How the device under a disk behaves now."""

    room: int = Urgency.LATER  # The least urgent write that fits. Below 0, nothing does.
    failing: bool = False
    hung: bool = False  # Nothing that it begins ends.
    write_s: float = 0.02
