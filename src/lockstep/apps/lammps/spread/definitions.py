"""The commands that give a new LAMMPS what a script has defined so far."""

import re
from typing import NamedTuple

STATELESS = {
    *("temp", "temp/partial", "temp/com", "pe", "ke", "pressure", "com", "gyration", "reduce"),
    *("reduce/region", "rdf", "momentum"),
    *(f"{name}/atom" for name in ("pe", "ke", "stress", "centroid/stress", "property", "coord")),
    *(f"{name}/atom" for name in ("cna", "centro", "ptm", "ackland", "cnp", "orientorder")),
    *(f"{name}/atom" for name in ("cluster", "entropy", "voronoi", "basal", "ave/sphere")),
}
"""Computes that depend only on the atoms as they are."""


class Definition(NamedTuple):
    name: str  # As other commands mention it. Without one, it is always needed.
    commands: list[str]


def command_of(words: list[str]) -> str:
    """From words that have lost their quotes."""
    return " ".join(_quoted(word) for word in words)


def needed(definitions: list[Definition], commands: list[str]) -> list[str]:
    """Those that the commands mention, directly or through others, in their order."""
    chosen = {at for at, each in enumerate(definitions) if not each.name}
    unread = [*commands, *(command for at in chosen for command in definitions[at].commands)]
    while unread:
        text, unread = "\n".join(unread), []
        names = {*re.findall(r"\w+", text), *re.findall(r"\b[cv]_(\w+)", text)}
        names.update(re.findall(r"\$(\w)", text), text.split())
        for at, each in enumerate(definitions):
            if each.name in names and at not in chosen:
                chosen.add(at)
                unread += each.commands
    return [command for at in sorted(chosen) for command in definitions[at].commands]


def _quoted(word: str) -> str:
    if word and not re.search(r"""[\s#$"']""", word):
        return word
    quote = '"""' if "\n" in word or {'"', "'"} <= {*word} else "'" if '"' in word else '"'
    return f"{quote}{word}{quote}"
