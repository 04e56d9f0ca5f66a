"""Says what a script's `dump`, `fix print` and `thermo` commands write during one run."""

import contextlib
import itertools
import re
from dataclasses import dataclass, field

from lockstep.apps.lammps.image import local_name
from lockstep.apps.lammps.spread import formulas
from lockstep.apps.lammps.spread.atom_files import WHOLE
from lockstep.apps.lammps.spread.checks import Shot
from lockstep.apps.lammps.spread.fixes import YES, Fix, Unfit, keywords, number, options
from lockstep.apps.lammps.spread.plan import Average, Formula, Frame, Periodic, Text
from lockstep.apps.lammps.spread.vocabulary import TIMINGS, WHOLE_NUMBERS, Vocabulary
from lockstep.apps.lammps.text.script import Line, substitutions

MARK = "@lockstep:{}@"
_FORMAT = r"%[-+ 0]*\d*(?:\.\d+)?[deEfgGs]"
_OTHER_WRITERS = re.compile(r"%|\.(bin|lammpsbin|bz2|zst|xz|lzma|lz4)$")
_ONE = "step temp epair emol etotal press"
_THERMO_MODIFIERS = {
    **dict.fromkeys(("lost", "lost/bond", "warn", "flush", "norm", "temp", "line"), 1),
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
    has_run: bool = False

    def is_due(self, timestep: int) -> bool:
        """Where a run or a minimisation begins."""
        firsts = [value for key, value in itertools.pairwise(self.modifiers) if key == "first"]
        if self.written_at is None and {*firsts[-1:]} & {*YES}:
            return True
        return timestep % period(self.words[2]) == 0 and self.written_at != timestep

    def note_set_up(self, first: int, last: int, has_converged: bool) -> None:
        """Of a `run 0` or a `minimize`."""
        if self.is_due(first):
            self.written_at = first
        if (due := last if has_converged else last - last % period(self.words[2])) > first:
            self.written_at = due

    def periodic(self, frame: Frame, first: int, last: int) -> list[Periodic]:
        """For the run between two timesteps, after which it counts its frames as written."""
        every, at_first, file = period(self.words[2]), self.is_due(first), self.words[3]
        due = [first] * at_first + [first - first % every + every, last - last % every]
        if due := [at for at in due if first + (not at_first) <= at <= last]:
            if min(due) == self.written_at:
                raise Unfit("LAMMPS would end this dump at a timestep that it has had before")
            frame.opens_at = min(due) if self.written_at is None else None
            self.written_at = max(due)
        stays_empty = self.written_at is None and not self.has_run and "*" not in file
        self.has_run = True
        opened = [Periodic(0, True, Text(file_name(file), b"", continues=False))] * stays_empty
        return [*opened, Periodic(every, at_first, frame)]

    def shot(self, vocabulary: Vocabulary) -> Shot:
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
        if style != "xyz":
            vocabulary.faces.check_box()
        headings = vocabulary.expanded(headings)
        columns = [vocabulary.dumped("type" if w == "element" else w) for w in headings]
        if "element" in headings and "element" not in given:
            given["element"] = ["C"] * self.types
        forms = ["%s" if w == "element" else "%d" if w in WHOLE else "%g" for w in headings]
        for key, (kind, *rest) in self._modifiers():
            if key == "format" and kind == "float" and style == "custom":
                forms = [f if w in WHOLE else rest[0] for w, f in zip(headings, forms, strict=True)]
            elif key == "format" and kind == "line" and forms.count("%g") == _floats(headings):
                forms = rest[0].split()
            elif key == "format":
                raise Unfit(f"md has no equivalent of this format {kind}")
        if len(forms) != len(columns) or not all(re.fullmatch(_FORMAT, f) for f in forms):
            raise Unfit("md has no equivalent of this dump's format")
        row, pad = " ".join(forms) + "\n", period(given.get("pad", ["0"])[0])
        elements = given.get("element", [])
        frame = Frame(file_name(file), style, group, headings, columns, row, elements, pad)
        thresholds: dict[str, Formula] = {}
        for word, sign, limit in (values for key, values in self._modifiers() if key == "thresh"):
            if sign not in formulas.COMPARISONS.values():
                raise Unfit(f"md has no equivalent of the operator {sign}")
            thresholds[word] = vocabulary.per_atom(word)
            holds = [sign, thresholds[word], number(limit)]
            frame.where = holds if frame.where is None else ["*", frame.where, holds]
        if formulas.averages_in(frame.where, *columns):
            raise Unfit("md has no averages when it writes a frame")
        return Shot(self.line, frame, thresholds)

    def _modifiers(self) -> list[tuple[str, list[str]]]:
        arities = dict.fromkeys(("sort", "pad", "first", "scale", "image", "flush", "buffer"), 1)
        found = [
            *keywords(self.modifiers, arities | {"format": 2, "thresh": 3, "element": self.types})
        ]
        for key, values in found:
            if key not in ("pad", "format", "element", "thresh"):
                options([key, *values], **{key: "id off" if key == "sort" else "yes no"})
        return found


def _floats(columns: list[str]) -> int:
    return sum(each not in WHOLE for each in columns)


@dataclass
class Thermo:
    line: Line
    words: list[str] = field(default_factory=lambda: ["one"])
    formats: dict[str, str] = field(default_factory=lambda: {"float": "% -14.8g", "int": "%10d"})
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
                    self.formats[values[0]] = values[1].replace("ld", "d")

    def check(self, words: list[str], may_lose: bool) -> None:
        for key, values in keywords(words, _THERMO_MODIFIERS):
            if key == "lost" and may_lose and values != ["error"]:
                raise Unfit("md does not remove the atoms that leave the box")
            is_known = re.fullmatch(r"float|int|\d+" if key == "format" else "one", values[0])
            if key in ("format", "line") and not is_known:
                raise Unfit(f"md has no equivalent of {key} {values[0]}")

    def columns(self, vocabulary: Vocabulary, box_changes: bool) -> list[str]:
        match self.words:
            case ["one"]:
                return [*_ONE.split(), *["vol"] * box_changes]
            case ["custom", *columns]:
                return vocabulary.expanded(columns)
        raise Unfit("md prints the thermo styles one and custom")

    def row(self, words: list[str], columns: dict[str, Formula], marks: Marks) -> bytes:
        """`columns` are by the `words` of `thermo_style`, which may repeat."""
        text = ""
        for place, word in enumerate(words, 1):
            usual = self.formats["int" if word in WHOLE_NUMBERS else "float"]
            text += f"{marks.add(columns[word], self.formats.get(str(place), usual))} "
        return text.encode()


def column_of(word: str, vocabulary: Vocabulary) -> Formula:
    return 0.0 if word in TIMINGS else vocabulary.column(word)


def averaged(name: str, fix: Fix, vocabulary: Vocabulary, first: int) -> Periodic:
    """`first` is where the fix's first run begins."""
    (every, repeats, period_), words = map(period, fix.arguments[:3]), fix.arguments[3:]
    rest = [*itertools.dropwhile(lambda word: word[1:2] == "_", words)]
    window = 1
    if "ave" in rest and rest[(at := rest.index("ave")) + 1] == "window":
        window = period(rest.pop(at + 2))
    titles = dict.fromkeys(("title1", "title2", "title3"), 1)
    arities = dict.fromkeys(("file", "append", "format", "ave", "mode", "start"), 1) | titles
    given = {key: value for key, [value] in keywords(rest, arities)}
    options(["mode", given.get("mode", "scalar")], mode="scalar")
    if not re.fullmatch(rf"\s*{_FORMAT}\s*", form := given.get("format", " %g")):
        raise Unfit(f"md has no equivalent of the format {form}")
    file = given.get("file", given.get("append"))
    if file and re.search(r"(?i)\.ya?ml$", file):
        raise Unfit("md writes no YAML")
    inputs = [*map(vocabulary.parse, vocabulary.sampled(fix.arguments))]
    window *= given.get("ave") != "running"
    sample = Average(name, inputs, repeats, window, file and file_name(file), form)
    span, least = (repeats - 1) * every, period(given.get("start", "0"))
    since = -(-max(first + span, least) // period_) * period_ - span
    if repeats == 1 and since - period_ == first:  # LAMMPS then samples once before its `start`.
        since = first
    phases = [-at * every % period_ for at in range(repeats)]
    return Periodic(period_, False, sample, phases=phases, since=since)


def printed(
    fix: Fix, vocabulary: Vocabulary, marks: Marks, log: str | None, first: int
) -> tuple[list[Periodic], dict[str, Formula]]:
    """What it writes, and the formulas in that, by the script's words for them."""
    (every, text, *rest), found = fix.arguments, {}
    given = dict(keywords(rest, dict.fromkeys(("file", "append", "screen", "title"), 1)))
    for start, end, formula, form in [*substitutions(text, depth=0)][::-1]:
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
