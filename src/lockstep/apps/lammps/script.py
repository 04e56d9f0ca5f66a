"""Splits a LAMMPS input into commands and words, as LAMMPS's own parser does."""

import itertools
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

QUOTED = r'""".*?"""|"[^"]*"|\'[^\']*\''
_WORD = re.compile(rf"{QUOTED}|\S+", re.DOTALL)
_BEFORE_COMMENT = re.compile(rf"(?:{QUOTED}|[^#])*", re.DOTALL)
_DOLLAR = r"\$(?:\{(?P<long>[^}]*)\}|(?P<short>[^({])|\()"


class Substitution(NamedTuple):
    start: int
    end: int
    formula: str
    format: str


class Line(NamedTuple):
    file: str
    number: int
    text: str

    def __str__(self) -> str:
        return f"{self.file}, line {self.number} ({' '.join(self.text.split())})"


def read_lines(path: Path, name: str) -> list[Line]:
    """Whole commands, without comments."""
    lines, text, first = [], "", 1
    # Comments are often in an old encoding, and LAMMPS reads nothing but ASCII outside them.
    rows = path.read_text("utf-8-sig", errors="replace").split("\n")
    for number, row in enumerate([*rows, ""], 1):
        text += row.rstrip()
        if text.count('"""') % 2 and number <= len(rows):
            text += "\n"
        elif text.endswith("&"):
            text = text[:-1]
        else:
            if code := without_comment(text):
                lines.append(Line(name, first, code))
            text, first = "", number + 1
    return lines


def without_comment(text: str) -> str:
    code = _BEFORE_COMMENT.match(text)
    return code[0].strip() if code else ""


def is_label(line: Line, label: list[str]) -> bool:
    return line.text.startswith("label") and next(commands_in(line.text)) == ["label", *label]


def words_of(text: str) -> list[str]:
    """With their quotes, so that joining them gives the same command."""
    return _WORD.findall(text)


def commands_in(text: str) -> Iterator[list[str]]:
    """A command's words without quotes, then those of the commands in its `if` or its `every`."""
    words = [unquoted(word) for word in words_of(text)]
    inner = []
    if words[:1] == ["if"]:
        pairs = itertools.pairwise(words[1:])
        inner = [b for a, b in pairs if b not in ("then", "elif", "else") and a != "elif"]
    elif words[:1] == ["run"] and "every" in words:
        inner = [word for word in words[words.index("every") + 2 :] if word != "NULL"]
    yield from filter(None, [words])
    for each in inner:
        yield from commands_in(without_comment(each))


def substitutions(text: str, in_quotes: bool) -> Iterator[Substitution]:
    """Each `$x`, `${name}` and `$(formula:format)`. Only some commands look within quotes."""
    pattern = re.compile(_DOLLAR if in_quotes else f"{QUOTED}|{_DOLLAR}", re.DOTALL)
    end = 0
    while match := pattern.search(text, end):
        start, end = match.span()
        if name := match["long"] or match["short"]:
            yield Substitution(start, end, f"v_{name}", "%.15g")
        elif match[0] == "$(":
            while text.count("(", start, end) > text.count(")", start, end) and end < len(text):
                end += 1
            formula, _, given = text[start + 2 : end - 1].partition(":")
            yield Substitution(start, end, formula, given or "%.20g")


def unquoted(word: str) -> str:
    for quote in ('"""', '"', "'"):
        if len(word) >= 2 * len(quote) and word.startswith(quote) and word.endswith(quote):
            return word[len(quote) : -len(quote)]
    return word


def command_of(words: list[str]) -> str:
    """From words that have lost their quotes."""
    return " ".join(_quoted(word) for word in words)


def _quoted(word: str) -> str:
    if word and not re.search(r"""[\s#$"']""", word):
        return word
    quote = '"""' if "\n" in word or {'"', "'"} <= {*word} else "'" if '"' in word else '"'
    return f"{quote}{word}{quote}"
