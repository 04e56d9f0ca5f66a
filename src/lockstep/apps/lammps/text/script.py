"""Splits a LAMMPS input into commands and words, as LAMMPS's own parser does.

LAMMPS joins rows, cuts the comment, replaces typographic characters, substitutes variables, and
splits words. It does each once and in that order, so a `#` or `$` in a value means nothing.
"""

import itertools
import re
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

QUOTED = r'""".*?"""|"[^"]*"|\'[^\']*\''
_WORD = re.compile(rf"{QUOTED}|\S+", re.DOTALL)
_BEFORE_COMMENT = re.compile(rf"(?:{QUOTED}|[^#])*", re.DOTALL)
_DOLLAR = r"\$(?:\{(?P<long>[^}]*)\}|(?P<short>[^({])|\()"
_COMMAND = re.compile(r"""[\w/]*[$"']|[a-z][\w/]*(\s|$)|$""", re.ASCII)
_BLANKS = " \t\n\v\f\r"
_TO_ASCII = {
    **dict.fromkeys((0xA0, *range(0x2000, 0x200C), 0x202F, 0x2060, 0x2063, 0xFEFF), " "),
    **dict.fromkeys((0x2018, 0x2019), "'"),
    **dict.fromkeys((0x201C, 0x201D), '"'),
    **dict.fromkeys((0x2D6, 0x2064), "+"),
    **dict.fromkeys((0x2D7, 0x2212), "-"),
}


class Substitution(NamedTuple):
    start: int
    end: int
    formula: str
    format: str


class Line(NamedTuple):
    file: str
    number: int
    text: str  # As it was written, without its comment.

    def __str__(self) -> str:
        return f"{self.file}, line {self.number} ({' '.join(self.text.split())})"

    @property
    def code(self) -> str:
        """The text in which LAMMPS substitutes variables.

        Within triple quotes too, an `&` joins two rows and an empty row is dropped.
        """
        *rows, last = self.text.split("\n")
        joined = ""
        for row in rows:
            joined = (joined + row).rstrip(_BLANKS)
            joined = joined[:-1] if joined.endswith("&") else f"{joined}\n"
        return (joined + last).translate(_TO_ASCII).strip()


def read_lines(path: Path, name: str, chars_max: int = -1) -> list[Line]:
    """Whole commands, without comments."""
    with path.open(encoding="utf-8-sig", errors="replace") as file:
        # Comments are often in an old encoding, and LAMMPS reads nothing but ASCII outside them.
        return lines_in(file.read(chars_max), name)


def lines_in(source: str, name: str) -> list[Line]:
    rows = source.split("\n")
    lines, text, first, triple_quotes = [], "", 1, 0
    for number, row in enumerate([*rows, ""], 1):
        text = text + row.rstrip(_BLANKS) if triple_quotes % 2 else (text + row).rstrip(_BLANKS)
        triple_quotes += row.count('"""')
        if triple_quotes % 2 and number <= len(rows):
            text += "\n"
        elif text.endswith("&") and number <= len(rows):
            text = text[:-1]
        else:
            if code := without_comment(text):
                lines.append(Line(name, first, code))
            text, first = "", number + 1
    return lines


def may_be_script(path: Path) -> bool:
    """By its first command. To study all lines of a large file of atoms would take minutes."""
    first = read_lines(path, path.name, 1 << 16)[:1]
    return all(_COMMAND.match(line.code) for line in first)


def without_comment(text: str) -> str:
    code = _BEFORE_COMMENT.match(text)
    return code[0].strip() if code else ""


def is_label(line: Line, label: list[str]) -> bool:
    return "label" in line.text and next(commands_in(line.code)) == ["label", *label]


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


def substitutions(text: str, depth: int) -> Iterator[Substitution]:
    """Each `$x`, `${name}` and `$(formula:format)` that lies within at most `depth` quotes.

    A command such as `print` substitutes in its argument, but not within further quotes there.
    """
    pattern, end = re.compile(f"(?P<quoted>{QUOTED})|{_DOLLAR}", re.DOTALL), 0
    while match := pattern.search(text, end):
        start, end = match.span()
        if match["quoted"] and depth:
            offset = start + (len(match[0]) - len(inner := unquoted(match[0]))) // 2
            for each in substitutions(inner, depth - 1):
                yield each._replace(start=each.start + offset, end=each.end + offset)
        elif name := match["long"] or match["short"]:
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


def survives_parsing(word: str) -> bool:
    """Whether LAMMPS would find no comment, variable or open quote in a substituted word."""
    is_quoted = unquoted(word) != word and words_of(word) == [word]
    return is_quoted or not re.search("""[#$"']""", word)
