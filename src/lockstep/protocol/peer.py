"""Between agents. The bytes of a message's `blobs` follow its frame on the link."""

from msgspec import Struct

from lockstep.protocol.gang import Figures
from lockstep.protocol.graph import Blob, Side
from lockstep.protocol.record import Key
from lockstep.protocol.result import Receipt
from lockstep.protocol.work import Call, Usage


class Message(Struct, tag=True, array_like=True):
    run: str
    generation: int
    blobs: list[Blob]


class Want(Message):
    """Asks for a copy, which a recovery has found there. It goes from vault to vault."""

    key: Key


class Handover(Message):
    """A partition moves to the receiver. These blobs are what its step there begins from."""

    side: Side
    step: int
    partition: int
    names: list[str]


class PieceStored(Message):
    """A piece that was handed over is now on both of its holders."""

    key: Key


class Vouch(Message):
    """The sender and all that vouch to it have analysed a step and then found their files good."""

    step: int


class Carried(Message):
    """The sender and all below it have a step's carried state on both holders."""

    step: int


class Seal(Message):
    """A result and all carried state after it have their copies. The receiver stores this."""

    step: int
    receipt: Receipt


class Sealed(Message):
    """The sender and all below it have stored a step's `Seal`."""

    step: int


class Fence(Message):
    """Among a gang's nodes: what a subtree has given, or else what all have."""

    key: str
    data: bytes
    figures: Figures
    is_total: bool = False


class Pace(Struct, frozen=True, array_like=True):
    """How fast a node works, and how much it has to do for a run."""

    share: float = 1.0  # This and the next are its `Speedometer`'s.
    clock: float = 1.0
    load_s: float = 0.0  # How long a step of its own partitions would take it without help.
    is_ahead: bool = False  # It has kept work through a recovery, so less than that is left.


class Offer(Message):
    """The sender has more ready tasks than it can start soon."""

    pace: Pace


class Steal(Message):
    """Asks for tasks. It is always answered, by one `Shipment`."""

    cores: int
    pace: Pace
    sides: list[Side]


class Volunteer(Message):
    """From a node without work: asks for the next ready task of each of these programs.

    It takes back what the node has asked for before.
    """

    sides: list[Side]
    insists: list[Side] = []  # Of these it would also take a long task that has just begun.
    is_back: bool = False  # It has just been cut off, which another such node may not have heard.


class Shipped(Struct, array_like=True):
    id: int
    side: Side
    step: int
    name: str
    predicted_s: float
    call: Call  # With no inputs of its own:
    inputs: list[int]  # these are numbers of blobs in this shipment, or in the one before it.
    wide: bool = False


class Shipment(Message):
    numbers: list[int]  # Of its blobs.
    tasks: list[Shipped]
    offer: Pace | None  # If it has more.
    forget: bool = False  # No later shipment refers to the inputs of earlier ones.
    for_volunteer: bool = False
    longest_s: list[float] = []  # With that, by `Side`: of the owner's recent tasks.


class Returned(Message):
    """A shipped task's outputs. Without `usage` it failed, and its owner runs it."""

    id: int
    usage: Usage | None
    pace: Pace = Pace()
    crashes: int = 0
    """How many workers it has killed there."""
    is_untried: bool = False  # It found no core there, and may go to another node.


class Repeat(Message):
    """Asks for another run of a task, whose inputs are the blobs."""

    id: int
    side: Side
    step: int
    name: str
    call: Call | None  # None takes the request back.
    age_s: float | None  # Of its first run. If that has ended, only a digest is wanted.
    wide: bool = False


class Signature(Struct, array_like=True):
    """What a comparison must know of a node."""

    processor: str
    worked_from: int | None = None  # The first step of the run in which it has had a part.
    agreed_before: int = 0  # It computed the task in question like its peers, after those steps.


class Repeated(Message):
    """Answers `Repeat`. Without `usage`, the task failed or was refused."""

    id: int
    usage: Usage | None = None
    digest: bytes = b""
    signature: Signature | None = None
    receipt: Receipt | None = None  # If the task packs a result.
    varies: bool = False  # The task says that it may differ between machines.


PeerMessage = (
    Want
    | Handover
    | PieceStored
    | Vouch
    | Carried
    | Seal
    | Sealed
    | Fence
    | Offer
    | Steal
    | Volunteer
    | Shipment
    | Returned
    | Repeat
    | Repeated
)


class HaloHello(Struct, array_like=True):
    """Opens or resumes a link that carries blocks from one board to another."""

    incarnation: int  # The receiver's.
    run: str
    generation: int
    sender: str
    link: int  # Drawn at random, and the same on each of the link's connections.


class Parcel(Struct, array_like=True):
    """Everything that one agent had for another in one turn of its loop."""

    incarnation: int  # The receiver's: a port may have passed to another process.
    messages: list[PeerMessage]
    origin: int = 0  # The sender's incarnation. It and the next two are for `net/resending.py`.
    number: int = 0
    oldest: int = 0
    padding: bytes = b""  # Of a probe.


class ParcelReceipt(Struct, array_like=True):
    expected: int  # The number of the first parcel that has not come.
