"""The keys of a LAMMPS run file."""

from typing import Annotated

from msgspec import Meta, Struct, field

from lockstep import ProgramError
from lockstep.apps.analysis import AnalysisSettings

Value = str | int | float


class Settings(Struct, forbid_unknown_fields=True):
    input: str
    timesteps_per_step: Annotated[int, Meta(ge=1, lt=2**31)] = 100
    steps: Annotated[int, Meta(ge=1)] | None = None
    keep_every: Annotated[int, Meta(ge=0, le=2**40)] = 0
    keep_on_request: Annotated[int, Meta(ge=0, le=1000)] = 0
    threads: Annotated[int, Meta(ge=1, le=1024)] | None = None  # The most ranks.
    ranks: Annotated[int, Meta(ge=1, le=2**16)] | None = None
    variables: dict[str, Value | Annotated[list[Value], Meta(min_length=1, max_length=1024)]] = {}
    files: list[str] = []
    allow: list[str] = []
    replay_may_differ: bool = False
    vectorised: bool = True
    analysis: AnalysisSettings = field(default_factory=AnalysisSettings)


def variables_of_replicas(settings: Settings) -> list[dict[str, str]]:
    lengths = {name: len(each) for name, each in settings.variables.items() if type(each) is list}
    if len(set(lengths.values())) > 1:
        raise ProgramError(f"a list in [variables] has one value per replica, but {lengths} differ")
    return [
        {
            name: str(value[replica] if isinstance(value, list) else value)
            for name, value in settings.variables.items()
        }
        for replica in range(max(lengths.values(), default=1))
    ]
