"""What a user has asked of a run, and the limits that hold for every run."""

from msgspec import Struct, structs

from lockstep.protocol.identity import asks_for_more_steps, has_fixed_ranks
from lockstep.protocol.policy import Policy
from lockstep.protocol.steering import Steering, ever_keeps

PARTITIONS_MAX = 65_536

LAG_STEPS_MAX = 3
"""How many saved steps the analysis may be behind."""

SNAPSHOTS_IN_MEMORY = LAG_STEPS_MAX + 3


def steps_if_ended_by(step: int) -> int:
    """The last is the first step that must wait for that result, so its nodes know it for that."""
    return step + LAG_STEPS_MAX + 2


class RunSpec(Struct, frozen=True, kw_only=True):
    name: str
    bundle: bytes  # xxh3-128 of the zip file with the program and its inputs.
    partitions: int
    steps: int
    policy: Policy = Policy()
    identity: dict[str, str] = {}
    snapshot_bytes: int = 0
    keep_every: int = 0
    keep_last: bool = False
    remedies: dict[str, str] = {}  # Those that differ from `remedies.DEFAULTS`.
    sleeping: bool = False
    trace: bool = False
    nodes_min: int = 1  # The run waits for this many before it starts or resumes.
    nodes_max: int = 0  # 0 means as many as it can use.
    ranks_max: int = 0  # Of an elastic gang.
    independent: bool = False  # Of a gang: no rank waits for another within a step.
    keep_on_request: int = 0
    steering: Steering = ()
    cut_from: int = 0  # The steps that it had before its analysis asked for the end.
    parameters: str | None = None  # What a sweep gave its file, as JSON. None if that is unknown.
    threads: int = 1  # The most cores of a gang's only rank.
    step_core_s: float = 0.0  # This and the next are a gang's own estimates for a step, or 0.
    exchanges: float = 0.0

    @property
    def keeps_any(self) -> bool:
        return bool(self.keep_every or self.keep_on_request or ever_keeps(self.steering))

    def ended_by(self, step: int) -> "RunSpec":
        """For when that step's result asks for the end."""
        steps = min(self.steps, steps_if_ended_by(step))
        return structs.replace(self, steps=steps, cut_from=self.cut_from or self.steps)

    def after(self, old: "RunSpec") -> "RunSpec":
        """A run that goes on keeps its steering, and its early end unless it gets more steps."""
        spec = structs.replace(self, steering=old.steering)
        if self.steps > old.cut_from or asks_for_more_steps(old.identity, self.identity):
            return spec
        return structs.replace(spec, steps=min(self.steps, old.steps), cut_from=old.cut_from)

    @property
    def ranks(self) -> int:
        """The most that its gang may have, or 0."""
        return self.partitions if has_fixed_ranks(self.identity) else self.ranks_max

    @property
    def is_gang(self) -> bool:
        return self.ranks > 0
