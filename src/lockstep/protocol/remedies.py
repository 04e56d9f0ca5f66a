"""What a user can change to speed a run up. A program may put each in the words of its own keys."""

from collections.abc import Mapping

DEFAULTS = {
    "tasks": "declare about {n} tasks that can run side by side",
    "partitions": "use at least {n} partitions",
    "step": "put {n} times as much work in a step",
    "hot": "give it more tasks, or use more partitions",
    "serial": "split it into tasks that can run side by side",
    "analysis": "split the analysis into more tasks, or make it cheaper",
    "unfolding": "use lockstep.repeat, and compute only inside tasks",
    "wide": "give the run fewer nodes or cores, or a larger system",
}
CHARS_MAX = 200


def flaw(remedies: Mapping[str, str]) -> str:
    for name, text in remedies.items():
        if name not in DEFAULTS:
            return f"there is no remedy {name!r}, only {', '.join(DEFAULTS)}"
        if not (isinstance(text, str) and text.isprintable() and len(text) <= CHARS_MAX):
            return f"the remedy {name!r} must be one line of at most {CHARS_MAX} characters"
    return ""


def words(remedies: Mapping[str, str], name: str, number: int = 0) -> str:
    """Empty if the program's users have no such means."""
    return remedies.get(name, DEFAULTS[name]).replace("{n}", str(number))
