"""Tells which lines of a script depend on the results of its dynamics."""

import re
from collections.abc import Collection
from fnmatch import fnmatchcase

from lockstep.apps.lammps.text.script import substitutions, unquoted, words_of

_SUBSTITUTED = re.compile(r"\$\{(\w+)\}|\$(\w)|\$\([\w:%.+-]*\)")
NAME = re.compile(r"(?<![\w.%$\{])[A-Za-z]\w*")
FORESEEN = {
    *("PI", "version", "on", "off", "true", "false", "yes", "no", "sqrt"),
    *("exp", "ln", "log", "abs", "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "ceil"),
    *("floor", "round", "ternary"),
}
CLOCK = {"dt", "step", "time"}  # `minimize`, `fix halt` and `fix dt/reset` move it by results.


class Foresight:
    def __init__(self, knows_clock: bool, knows_files: bool) -> None:
        """To know files is to take them for inputs, and not for what the script has printed."""
        self._foreseen = FORESEEN | (CLOCK if knows_clock else set())
        self._knows_files = knows_files
        self._unforeseen: set[str] = set()  # Variables. In a name, `*` stands for a substitution.
        self._uses: dict[str, set[str]] = {}  # Those that each evaluates whenever it is asked for.
        self.texts: dict[str, str] = {}  # All that a variable may put into a formula.

    def depends_on_results(self, text: str, is_printed: bool = False) -> bool:
        """Give it every line in turn. One that the script has printed may hold any result."""
        words = [unquoted(word) for word in words_of(text)]
        is_variable = words[:1] == ["variable"] and len(words) > 2
        if words[:1] == ["if"]:  # Its branches come later, as lines of their own.
            text = " ".join(words[at + 1] for at, w in enumerate(words[:-1]) if w in ("if", "elif"))
        formulas = [each.formula for each in substitutions(text, depth=3)]
        styles = " ".join(self._with_texts(words[2:3])).split() if is_variable else []
        lasting = self._with_texts(words[3:]) if {"equal", "vector", "atom"} & {*styles} else []
        if is_variable and words[2] == "format":
            lasting = [f"v_{name}" for name in words[3:4]]
        names = {name for name in NAME.findall(" ".join(formulas + lasting)) if name[:2] != "v_"}
        used = self._reached(_variables_in(" ".join([text, *lasting])))
        depends = is_printed or bool(names - self._foreseen or _among(self._unforeseen, used))
        if is_variable:
            name = _SUBSTITUTED.sub("*", words[1])
            depends |= words[2] == "file" and not self._knows_files
            if depends:
                self._unforeseen.add(name)
            elif "*" not in name:
                self._unforeseen.discard(name)
            of_namesakes = self._uses.get(name, set()) if "*" in name else set()
            self._uses[name] = of_namesakes | _evaluated_by(" ".join(lasting))
            if words[2] in ("index", "string"):
                self.texts[name] = " ".join({*self.texts.get(name, "").split(), *words[3:]})
        return depends

    def _with_texts(self, words: list[str]) -> list[str]:
        found: dict[str, str] = {}
        while more := {
            name
            for groups in _SUBSTITUTED.findall(" ".join([*words, *found.values()]))
            if (name := "".join(groups)) in self.texts and name not in found
        }:
            found |= {name: self.texts[name] for name in more}
        return [*words, *found.values()]

    def _reached(self, variables: set[str]) -> set[str]:
        """A formula may name a variable that is defined, or defined anew, only later."""
        while (
            more := {used for each in _among(self._uses, variables) for used in self._uses[each]}
            - variables
        ):
            variables = variables | more
        return variables


def _variables_in(text: str) -> set[str]:
    return {"".join(groups) for groups in _SUBSTITUTED.findall(text)} - {""} | {
        *re.findall(r"\bv_(\w+)", text),
        *_evaluated_by(text),
    }


def _evaluated_by(text: str) -> set[str]:
    return {*re.findall(r"\bv_([\w*]+)", _SUBSTITUTED.sub("*", text.replace("*", " ")))}


def _among(known: Collection[str], names: set[str]) -> set[str]:
    """Those that may be one of the names."""
    return {
        each
        for each in known
        for name in names
        if each == name
        or ("*" in each + name and (fnmatchcase(each, name) or fnmatchcase(name, each)))
    }
