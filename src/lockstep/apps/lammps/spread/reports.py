"""Says what a script's `dump`, `fix print` and `thermo` commands write during one run."""

import contextlib
import re
from dataclasses import dataclass, field

from lockstep.apps.lammps.image import local_name
from lockstep.apps.lammps.script import Line
from lockstep.apps.lammps.spread import formulas
from lockstep.apps.lammps.spread.atom_files import FLOATS, WHOLE
from lockstep.apps.lammps.spread.fixes import YES, Fix, Unfit, keywords, options
from lockstep.apps.lammps.spread.plan import Formula, Frame, Periodic, Text
from lockstep.apps.lammps.spread.vocabulary import TIMINGS, WHOLE_NUMBERS, Vocabulary

MARK = "@lockstep:{}@"
_FORMAT = r"%[-+ 0]*\d*(?:\.\d+)?[deEfgGs]"
_OTHER_WRITERS = re.compile(r"%|\.(bin|lammpsbin|bz2|zst|xz|lzma|lz4)$")
_ONE = "step temp epair emol etotal press"
_THERMO_MODIFIERS = {
    **dict.fromkeys(("lost", "lost/bond", "warn", "flush", "norm", "temp"), 1),
    **dict.fromkeys(("format", "colname"), 2),
}


class Marks(list[tuple[Formula, str]]):
    def add(self, formula: Formula, form: str) -> str:
        """What stands for a formula's value in a text."""
        if not re.fullmatch(_FORMAT, form):
            raise Unfit(f"md has no equivalent of the format {form}")
        if (formula, form) not in self:
            self.append((formula, form))
        return MARK.format(self.index((formula, form)))


def file_name(word: str) -> str:
    if _OTHER_WRITERS.search(word):
        raise Unfit("md writes only whole text files, which may be gzipped")
    return local_name(word)


def period(word: str) -> int:
    if not word.isdecimal():
        raise Unfit(f"md needs a plain number in place of {word}")
    return int(word)


@dataclass
class Dump:
    line: Line
    words: list[str]  # The group, the style, the period, the file and the columns.
    types: int
    modifiers: list[str] = field(default_factory=list)
    written_at: int | None = None

    def periodic(self, vocabulary: Vocabulary, first: int, last: int) -> Periodic:
        """For the run between two timesteps, after which it counts its frames as written."""
        every, frame = period(self.words[2]), self.frame(vocabulary)
        is_forced = self.written_at is None and ("first", ["yes"]) in self._modifiers()
        at_first = is_forced or (first % every == 0 and self.written_at != first)
        due = [first] * at_first + [first - first % every + every, last - last % every]
        if due := [at for at in due if first + (not at_first) <= at <= last]:
            frame.opens_at = min(due) if self.written_at is None else None
            self.written_at = max(due)
        return Periodic(every, at_first, frame)

    def frame(self, vocabulary: Vocabulary) -> Frame:
        group, style, _, file, *headings = self.words
        given = dict(self._modifiers())
        style = style.removesuffix("/gz")
        if style == "atom":
            headings = [
                "id",
                "type",
                *(f"{a}{'s' * (given.get('scale') != ['no'])}" for a in "xyz"),
            ]
            headings += ["ix", "iy", "iz"] * (given.get("image") == ["yes"])
        elif style == "xyz":
            headings = ["element" if "element" in given else "type", *"xyz"]
        elif style != "custom":
            raise Unfit(f"md writes no dump of the style {style}")
        columns = [w if w in WHOLE + FLOATS else vocabulary.per_atom(w) for w in headings]
        if "element" in columns and "element" not in given:
            given["element"] = ["C"] * self.types
        forms = ["%s" if w == "element" else "%d" if w in WHOLE else "%g" for w in columns]
        for key, (kind, *rest) in self._modifiers():
            if key == "format" and kind == "float" and style == "custom":
                forms = [f if w in WHOLE else rest[0] for w, f in zip(columns, forms, strict=True)]
            elif key == "format" and kind == "line" and forms.count("%g") == _floats(columns):
                forms = rest[0].split()
            elif key == "format":
                raise Unfit(f"md has no equivalent of this format {kind}")
        if len(forms) != len(columns) or not all(re.fullmatch(_FORMAT, f) for f in forms):
            raise Unfit("md has no equivalent of this dump's format")
        row, pad = " ".join(forms) + "\n", period(given.get("pad", ["0"])[0])
        elements = given.get("element", [])
        return Frame(file_name(file), style, group, headings, columns, row, elements, pad)

    def _modifiers(self) -> list[tuple[str, list[str]]]:
        arities = dict.fromkeys(("sort", "pad", "first", "scale", "image", "flush", "buffer"), 1)
        found = [*keywords(self.modifiers, arities | {"format": 2, "element": self.types})]
        for key, values in found:
            if key not in ("pad", "format", "element"):
                options([key, *values], **{key: "id off" if key == "sort" else "yes no"})
        return found


def _floats(columns: list[str]) -> int:
    return sum(each not in WHOLE for each in columns)


@dataclass
class Thermo:
    line: Line
    words: list[str] = field(default_factory=lambda: ["one"])
    float_format: str = "% -14.8g"
    modifiers: list[tuple[Line, list[str]]] = field(default_factory=list)

    def modify(self, line: Line, words: list[str], vocabulary: Vocabulary) -> None:
        """What `md` lacks matters only once a run begins with it."""
        self.modifiers.append((line, words))
        with contextlib.suppress(Unfit):
            for key, values in keywords(words, _THERMO_MODIFIERS):
                if key == "norm":
                    vocabulary.norm = values[0] in YES
                elif key == "temp":
                    vocabulary.measure_with(values[0])
                elif key == "format":
                    self.float_format = values[1]

    def check(self, words: list[str], may_lose: bool) -> None:
        for key, values in keywords(words, _THERMO_MODIFIERS):
            if key == "lost" and may_lose and values != ["error"]:
                raise Unfit("md does not remove the atoms that leave the box")
            if key == "format" and values[0] != "float":
                raise Unfit(f"md has no equivalent of format {values[0]}")

    def columns(self, box_changes: bool) -> list[str]:
        match self.words:
            case ["one"]:
                return [*_ONE.split(), *["vol"] * box_changes]
            case ["custom", *columns] if len({*columns}) == len(columns):
                return columns
        raise Unfit("md prints the thermo styles one and custom, with each column once")

    def row(self, columns: dict[str, Formula], marks: Marks) -> bytes:
        """`columns` are by the words of `thermo_style`."""
        forms = ("%10d" if word in WHOLE_NUMBERS else self.float_format for word in columns)
        return "".join(f"{mark} " for mark in map(marks.add, columns.values(), forms)).encode()


def column_of(word: str, vocabulary: Vocabulary) -> Formula:
    return 0.0 if word in TIMINGS else vocabulary.column(word)


def printed(
    fix: Fix, vocabulary: Vocabulary, marks: Marks, log: str | None, first: int
) -> tuple[list[Periodic], dict[str, Formula]]:
    """What it writes, and the formulas in that, by the script's words for them."""
    (every, text, *rest), found = fix.arguments, {}
    given = dict(keywords(rest, dict.fromkeys(("file", "append", "screen", "title"), 1)))
    for start, end, formula, form in [*formulas.substitutions(text, in_quotes=True)][::-1]:
        if text[start + 1] != "(" and formula[2:] not in vocabulary.variables:  # A constant.
            value = vocabulary.lammps.expand(text[start:end])
        else:
            found[formula] = vocabulary.parse(formula)
            value = marks.add(found[formula], form)
        text = text[:start] + value + text[end:]
    files = [file_name(given[key][0]) for key in ("file", "append") if key in given]
    files += [log] if log and given.get("screen", YES)[0] in YES else []
    at_first, row = first % period(every) == 0, f"{text}\n".encode()
    return [Periodic(int(every), at_first, Text(file, row)) for file in files], found
