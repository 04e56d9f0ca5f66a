"""Changes to a run's analysis, each from one step on, and the settings that they add up to."""

import functools
import json
from collections.abc import Sequence
from typing import Any

from msgspec import Struct, structs

NOTE_FORMAT = 2
CHARS_MAX = 16_384
"""Of all changes of a run, which travel with its record."""
_CHARS_OF_A_STEP = 16
KEEP_EVERY = "keep_every"
"""The one key that steers the run itself. No program sees it."""


class Change(Struct, frozen=True, array_like=True, omit_defaults=True):
    step: int
    settings: str  # A JSON object. A null takes back what earlier changes did to its key.
    overrides_to: int = 0  # If it named no step: it wins over older changes up to this one.


Steering = tuple[Change, ...]
"""In the order in which they were made. They add up by their steps, but see `overrides_to`."""


class SteeringNote(Struct, frozen=True, kw_only=True):
    """What the leader of a batch job's cluster stores for the next job."""

    format: int = NOTE_FORMAT
    run: str
    steering: Steering


class Settings(dict[str, Any]):
    """What changes add up to, key by key. A program with other rules goes by the `changes`."""

    def __init__(self, changes: Sequence[dict[str, Any]] = ()) -> None:
        super().__init__(functools.reduce(merged, changes, dict[str, Any]()))
        self.changes = changes


def at_once(change: Change, earlier: Steering) -> Change:
    """A run that has stopped or gone back takes it sooner than older ones that named no step."""
    last = max((each.overrides_to for each in earlier), default=0)
    return structs.replace(change, overrides_to=max(change.step, last))


def in_force(steering: Steering, step: int) -> str:
    """The changes that hold for a step, as a JSON list in their order, or empty if none does."""
    return _parted(tuple(each for each in steering if each.step <= step))[0] if steering else ""


def keep_every(steering: Steering, step: int, unsteered: int) -> int:
    changes = tuple(each for each in steering if each.step <= step)
    return unsteered if not changes or (every := _parted(changes)[1]) is None else every


@functools.lru_cache(maxsize=256)
def ever_keeps(steering: Steering) -> bool:
    return any(json.loads(each.settings).get(KEEP_EVERY) for each in steering)


def settings_of(in_force: str) -> Settings:
    return Settings(json.loads(in_force) if in_force else ())


def merged(table: dict[str, Any], patch: dict[str, Any]) -> dict[str, Any]:
    """Tables are merged key by key. An empty one replaces what was there, as any value does."""
    table = dict(table)
    for key, value in patch.items():
        if isinstance(value, dict) and value:
            before = table.get(key)
            value = merged(before if isinstance(before, dict) else {}, value) or None
        table[key] = value
    return {key: value for key, value in table.items() if value is not None}


def flaw(steering: Steering) -> str:
    if sum(len(each.settings) + _CHARS_OF_A_STEP for each in steering) > CHARS_MAX:
        return f"all steering of a run has at most {CHARS_MAX:,} characters"
    try:
        if all(0 <= c.step <= 2**40 and type(json.loads(c.settings)) is dict for c in steering):
            given = (json.loads(each.settings).get(KEEP_EVERY) for each in steering)
            is_sound = all(each is None or _is_period(each) for each in given)
            return "" if is_sound else f"{KEEP_EVERY} must be a whole number, from 0 on"
    except (ValueError, RecursionError):
        pass
    return "each change of a run's steering needs a step from 0 on, and a table of settings"


def _is_period(value: object) -> bool:
    return type(value) is int and 0 <= value <= 2**40


@functools.lru_cache(maxsize=256)
def _parted(steering: Steering) -> tuple[str, int | None]:
    """What is in force for the program, and `keep_every`."""
    texts, every = [], None
    for text in _in_order(steering):
        if KEEP_EVERY not in (table := json.loads(text)):
            texts.append(text)
            continue
        every = table.pop(KEEP_EVERY)
        texts += [json.dumps(table, separators=(",", ":"))] * bool(table)
    return f"[{','.join(texts)}]" if texts else "", every if _is_period(every) else None


def _in_order(steering: Steering) -> list[str]:
    ranked, early = [], list[tuple[int, Change]]()
    for at, change in enumerate(steering):
        step = change.step
        early += [(at, change)] * (change.overrides_to > step)
        # One that is planned within the reach of an older one comes right after that.
        ahead = ((e.overrides_to, n) for n, e in early if e.step <= step <= e.overrides_to)
        ranked.append((*max(ahead, default=(step, at)), step, at))
    return [steering[at].settings for *_, at in sorted(ranked)]
