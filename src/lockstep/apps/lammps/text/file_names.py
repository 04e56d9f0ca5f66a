"""Tells from a script's text which files it may read, whatever its results turn out to be.

A name is a pattern: a variable stands for each value that the script or the run file may give it.
"""

import functools
import itertools
import math
import os
import re
from collections.abc import Collection, Iterable, Iterator
from fnmatch import fnmatchcase
from pathlib import PurePath

from msgspec import Struct

from lockstep.apps.lammps.image import plain_name
from lockstep.apps.lammps.text.script import Line, commands_in, is_label

# No script has these characters.
_NUMBER, _ANY, _NEWEST, _PART, _WITHIN, _TIMESTEP = "\1", "\2", "\3", "\4", "\5", "\6"
_WILDCARDS = {
    _NUMBER: r"[-+. \deE]+",
    _ANY: ".*",
    _NEWEST: r"(\d+)",
    _PART: r"(?:base|\d+)",
    _WITHIN: ".+",
    _TIMESTEP: r"\d+",
}
_SPELLINGS_MAX = 4096  # Of a word. Beyond that, its variables stand for any text.
_NESTED = r"[^()]*"
for _ in range(8):
    _NESTED = rf"(?:[^()]|\({_NESTED}\))*"
_IMMEDIATE = re.compile(rf"\$\({_NESTED}\)")
_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\w)")
_IS_FILE = re.compile(rf"\bis_file\(({_NESTED})\)")
_ENTERS = re.compile(r"\bshell\s+cd\b")
_WRITERS = re.compile(r"write_\w+|dump(_modify)?|restart|log")
_SETTING_CLOCK = ("reset_timestep", "clear", "read_restart", "read_dump")
_WITHOUT_FILES = ("if", "print", "variable", "label", "run", "shell", "thermo_style")


class Patterns(frozenset[str]):
    def __contains__(self, name: object) -> bool:
        return bool(_regex_of(self).fullmatch(plain_name(str(name))))

    def examples(self) -> list[str]:
        return sorted(re.sub("[\1-\6]", "0", each) for each in self)

    def overlaps(self, other: "Patterns") -> bool:
        pairs = (self, other), (other, self)
        return any(name in one for one, two in pairs for name in two.examples())

    def globs(self) -> list[str]:
        """They match all that the patterns do, and more."""
        escaped = (re.sub(r"([*?[])", r"[\1]", each) for each in self)
        return sorted({re.sub("[\1-\6]+", "*", each) for each in escaped})

    def choose(self, names: Iterable[str]) -> set[str]:
        """Those that may be read. `read_restart state.*` reads only the newest."""
        chosen, names = set(), [name for name in names if name in self]
        for pattern in self:
            regex, series = _regex_of(frozenset([pattern])), dict[str, tuple[int, str]]()
            for name in names:
                if (found := regex.fullmatch(plain_name(name))) and found.lastindex:
                    key = found.string[: found.start(1)] + _NEWEST + found.string[found.end(1) :]
                    series[key] = max(series.get(key, (-1, "")), (int(found[1]), name))
                elif found:
                    chosen.add(name)
            chosen.update(name for _, name in series.values())
        return chosen

    def within(self, folders: Iterable[str]) -> "Patterns":
        return Patterns(os.path.normpath(PurePath(at, each)) for at in folders for each in self)

    def is_before(self, name: str, timestep: int) -> bool:
        """Whether only a `*` gives this name, and only at an earlier timestep."""
        name = plain_name(name)
        for pattern in (each for each in self if name in Patterns([each])):
            if _TIMESTEP not in pattern:
                return False
            start, end = (_regex_of(frozenset([e])) for e in pattern.split(_TIMESTEP, 1))
            for at, to in itertools.combinations(range(len(name) + 1), 2):
                is_later = name[at:to].isdecimal() and int(name[at:to]) >= timestep
                if is_later and start.fullmatch(name[:at]) and end.fullmatch(name[to:]):
                    return False
        return True


class FileNames(Struct):
    scripts: dict[str, list[Line]] = {}
    values: dict[str, set[str]] = {}
    """Of each variable, which may name further variables. In a name, `*` is a substitution."""

    def learn(self, name: str, lines: list[Line]) -> None:
        self.scripts[name] = [*self.scripts.get(name, ()), *lines]
        for words in _commands(lines):
            match words:
                case ["variable", variable, "index" | "string" | "world" | "universe", *values]:
                    self.values.setdefault(_any_spelling(variable), set()).update(values)
                case ["variable", variable, style, *_] if style not in ("delete", "file"):
                    self.values.setdefault(_any_spelling(variable), set()).add(_NUMBER)

    def lists(self) -> Iterator[tuple[str, Patterns]]:
        """Each variable that takes its values from the lines of a file, with that file."""
        for words in _commands(self._all()):
            if words[0] == "variable" and words[2:3] == ["file"]:
                yield _any_spelling(words[1]), self._patterns(words[3:])

    def printed(self, files: Patterns) -> Iterator[tuple[str, Line]]:
        """Each line that the script may print into one of these files, with the file's pattern."""
        for line in self._all():
            for words in _commands([line]):
                targets = self._patterns(_after_keywords(words[2:]) if words[0] == "print" else ())
                if targets.overlaps(files):
                    rows = (line._replace(text=row.strip()) for row in words[1].splitlines())
                    yield from itertools.product(sorted(targets), rows)

    def included(self) -> Patterns:
        commands = _commands(self._all())
        return self._patterns(w for each in commands if _is_flow(each) for w in each[1:2])

    def read(self, lines: Iterable[Line] | None = None) -> Patterns:
        """By the whole script, or by `lines` and all that they may lead to."""
        commands = [*self._reach(lines)]
        read = self._patterns(word for each in commands for word in _read_by(each))
        removed = self._patterns(word for each in commands for word in _removed_by(each))
        # Any file of a series may become its newest, once others are removed.
        thinned = {each for each in read if _NEWEST in each and removed.overlaps(Patterns([each]))}
        whole = {each.replace(_NEWEST, _TIMESTEP) for each in thinned}
        # A formula may be evaluated long after the line that gave it.
        return Patterns(read | whole | self.asked_for())

    def inputs(self) -> Patterns:
        """Like `read`. Of a folder that is moved, it has only what a line names in any folder."""
        return self.before_moves(Patterns(e for e in self.read() if not e.endswith(_WITHIN)))

    def before_moves(self, files: Patterns) -> Patterns:
        """These, and the names that they may have before their folder is moved."""
        folders = {each for each in self.read() if each.endswith(_WITHIN)}
        paths = [PurePath(each).parts for each in files]
        ends = {"/".join(parts[at:]) for parts in paths for at in range(1, len(parts))}
        within = {each.removesuffix(_WITHIN) + end for each in folders for end in ends}
        return Patterns(files | within)

    def surely_files(self) -> Patterns:
        """Those of `read` that cannot be a style, an id or a keyword."""
        commands = (each for each in _commands(self._all()) if each[0].startswith("read_"))
        read = self._patterns(word for each in commands for word in _read_by(each)[:1])
        lists = (files for _, files in self.lists())
        return Patterns(read.union(self.included(), self.asked_for(), *lists))

    def asked_for(self) -> Patterns:
        return self._patterns(name for line in self._all() for name in _IS_FILE.findall(line.code))

    def made_folders(self) -> Patterns:
        commands = (each for each in _commands(self._all()) if each[:2] == ["shell", "mkdir"])
        return self._patterns(word for each in commands for word in each[2:])

    def entered_folders(self) -> set[str]:
        """Where each `shell cd` leads by itself, and after all those that stand before it."""
        found, present = set[str](), Patterns([""])
        for each in (e for e in _commands(self._all()) if e[:2] == ["shell", "cd"]):
            named = Patterns(self._spellings(each[-1], ()))
            present = named.within(present if len(named) * len(present) < _SPELLINGS_MAX else [""])
            found |= named | present
        return found

    def destinations(self) -> Patterns:
        """Of `shell mv` and `cp`, where the name does not tell a folder from a file."""
        commands = (each for each in _commands(self._all()) if each[0] == "shell")
        names = (each[-1] for each in commands if each[1:2] in (["mv"], ["cp"]))
        return self._patterns(name for name in names if not name.endswith(("/", ".")))

    def in_printed_text(self) -> Patterns:
        """What up to 0.9.0 counted as read by a `fix print`."""
        fixes = (e for e in _commands(self._all()) if e[0] == "fix" and e[3:4] == ["print"])
        return self._patterns(w for each in fixes for w in each if w not in _after_keywords(each))

    def reported(self) -> Patterns:
        """The files into which `print` and fixes write."""
        commands = (each for each in _commands(self._all()) if each[0] in ("print", "fix"))
        return self._patterns(word for each in commands for word in _after_keywords(each))

    def written(self) -> Patterns:
        words = []
        for each in _commands(self._all()):
            words += each[1:] if _WRITERS.fullmatch(each[0]) else _after_keywords(each)
        return self._patterns(_with_wildcards(word) for word in words)

    def appended(self) -> Patterns:
        """The files whose earlier contents may stay."""
        words, commands = [], [*_commands(self._all())]
        dumps = self._patterns(e[1] for e in commands if e[0] == "dump_modify" and self._appends(e))
        for each in commands:
            match each:
                case ["log", name, mode] if self._may_be(mode, "append"):
                    words.append(name)
                case ["dump", dump, _, _, _, name, *_] if dumps.overlaps(self._patterns([dump])):
                    words.append(_with_wildcards(name, _TIMESTEP))
                case ["write_dump", _, _, name, *rest] if self._appends(rest):
                    words.append(_with_wildcards(name, _TIMESTEP))
                case ["print" | "fix", _, *rest]:
                    words += self._after(rest, "append")
        return self._patterns(words)

    def replaced(self) -> Patterns:
        """The files that the script may remove, or begin afresh."""
        words = []
        for each in _commands(self._all()):
            is_removal = each[:2] == ["shell", "rm"]
            words += each[2:] if is_removal else self._after(each, "file")
            words += each[3:4] * (each[0] == "write_dump" and not self._appends(each))
        return self._patterns(words)

    def may_set_clock(self, lines: Iterable[Line]) -> bool:
        """Whether these lines may lead to a timestep that lies before the present one."""
        return any(each[0] in _SETTING_CLOCK or "$" in each[0] for each in self._reach(lines))

    def reachable(self, lines: Iterable[Line]) -> set[tuple[str, int]]:
        """The file and number of each line to which these may lead."""
        return {(line.file, line.number) for line, _ in self._walk(lines)}

    def may_use(self, lines: Iterable[Line], words: Collection[str]) -> bool:
        """Whether these lines may lead to a command or a fix of one of these names."""
        texts = (
            word
            for each in self._reach(lines)
            for word in each[:1] + each[3:4] * (each[0] == "fix")
        )
        return any("$" in each or each in words for each in texts)

    def _appends(self, options: list[str]) -> bool:
        """Those of a dump."""
        values = (self._spellings(word, ()) for word in self._after(options, "append"))
        return bool({*itertools.chain(*values)} - {"no", "off", "false", "0"})

    def _after(self, words: list[str], keyword: str) -> list[str]:
        """The words that may follow a keyword, which a variable may hold, alone or with them."""
        found = []
        for word, following in itertools.pairwise([*words, ""]):
            for text in self._spellings(word, ()) if "$" in word else [word]:
                pairs = itertools.pairwise([*text.split(), following])
                found += [value for key, value in pairs if key == keyword and value]
        return found

    def _may_be(self, word: str, keyword: str) -> bool:
        return keyword in self._spellings(word, ())

    def _all(self) -> Iterator[Line]:
        return itertools.chain(*self.scripts.values())

    def _reach(self, lines: Iterable[Line] | None) -> Iterator[list[str]]:
        return (words for _, words in self._walk(lines))

    def _walk(self, lines: Iterable[Line] | None) -> Iterator[tuple[Line, list[str]]]:
        queue, seen = list(self._all() if lines is None else lines), set[Line]()
        while queue:
            if (line := queue.pop()) in seen:
                continue
            seen.add(line)
            for words in _commands([line]):
                yield line, words
                if words[0].startswith("$"):  # It may be any command.
                    queue += self._all()
                elif _is_flow(words):
                    files = self._patterns([line.file if words[1] == "SELF" else words[1]])
                    for name in (each for each in self.scripts if files.overlaps(Patterns([each]))):
                        queue += _from_label(self.scripts[name], words[2:])

    def _patterns(self, words: Iterable[str]) -> Patterns:
        texts = {text for word in set(words) for text in self._spellings(word, ())}
        texts.update([part for text in texts for part in text.split()])
        texts = {text for text in texts if PurePath(text).name.strip(_ANY)}
        if any(_ENTERS.search(line.code) for line in self._all()):  # A name may be in any folder.
            ends = {"/".join(PurePath(e).parts[-2 if e.endswith(_WITHIN) else -1 :]) for e in texts}
            texts |= {at + end for end in ends for at in ("", f"{_ANY}/")}
        return Patterns(form(text) for text in texts for form in (plain_name, os.path.normpath))

    def _spellings(self, word: str, outer: Collection[str]) -> list[str]:
        parts = _VARIABLE.split(_IMMEDIATE.sub(_NUMBER, word))
        choices = [[parts[0]]]
        for long, short, text in zip(parts[1::3], parts[2::3], parts[3::3], strict=True):
            name = long or short
            given = [_ANY] if name in outer else self._values_of(name)
            values = {each for value in given for each in self._spellings(value, [*outer, name])}
            choices += [sorted(values), [text]]
        if math.prod(map(len, choices)) > _SPELLINGS_MAX:
            choices[1::2] = [[_ANY]] * (len(choices) // 2)
        return ["".join(each) for each in itertools.product(*choices)]

    def _values_of(self, variable: str) -> set[str]:
        namesakes = (each for name, each in self.values.items() if fnmatchcase(variable, name))
        return set[str]().union(*namesakes)


def _any_spelling(variable: str) -> str:
    return _VARIABLE.sub("*", variable).replace(_NUMBER, "*")


def _commands(lines: Iterable[Line]) -> Iterator[list[str]]:
    for line in lines:
        yield from commands_in(_IMMEDIATE.sub(_NUMBER, line.code))


def _read_by(words: list[str]) -> list[str]:
    """Any argument may be a file's name, unless it is known not to be."""
    match words:
        case ["read_restart", name, *_]:
            return [_with_wildcards(name)]
        case ["next", *_]:  # For `uloop`, LAMMPS counts in this file, and waits until it exists.
            return ["tmp.lammps.variable"]
        case ["read_dump", name, *_]:
            return [name.replace("%", _PART)]
        case ["shell", "mv", *_, old, new]:  # Either may be a folder.
            return [old, f"{old}/{_WITHIN}", new]
        case ["shell", "cp", *names]:
            return names
        case ["variable", _, "file" | "atomfile", name]:
            return [name]
        case ["fix", _, _, "print", *_]:
            return []
        case [command, *_] if command in _WITHOUT_FILES or _WRITERS.fullmatch(command):
            return []
    outputs = _after_keywords(words) if words[0] == "fix" else []
    return [word for word in words[not words[0].startswith("$") :] if word not in outputs]


def _removed_by(words: list[str]) -> list[str]:
    match words:
        case ["shell", "rm", *names] | ["shell", "mv", *names, _]:
            return names
    return []


def _with_wildcards(name: str, star: str = _NEWEST) -> str:
    return name.replace("*", star, 1).replace("%", _PART, 1)


def _after_keywords(words: list[str]) -> list[str]:
    return [word for key, word in itertools.pairwise(words) if key in ("file", "append")]


def _is_flow(words: list[str]) -> bool:
    return words[0] in ("include", "jump") and len(words) > 1


def _from_label(lines: list[Line], label: list[str]) -> list[Line]:
    places = (at for at, line in enumerate(lines) if is_label(line, label))
    return lines[next(places, 0) :]


@functools.lru_cache(1024)
def _regex_of(patterns: frozenset[str]) -> re.Pattern[str]:
    each = ("".join(_WILDCARDS.get(c) or re.escape(c) for c in pattern) for pattern in patterns)
    return re.compile("|".join(each))
