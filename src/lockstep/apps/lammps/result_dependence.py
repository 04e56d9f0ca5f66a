"""Tells which lines of a script depend on the results of its dynamics."""

import re

from lockstep.apps.lammps.script import unquoted, words_of

_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\w)|\bv_(\w+)")
_IMMEDIATE = re.compile(r"\$\(([^\s\"']*)")
NAME = re.compile(r"(?<![\w.%$\{])[A-Za-z]\w*")
FORESEEN = {
    *("PI", "version", "on", "off", "true", "false", "yes", "no", "sqrt"),
    *("exp", "ln", "log", "abs", "sin", "cos", "tan", "asin", "acos", "atan", "atan2", "ceil"),
    *("floor", "round", "ternary"),
}
CLOCK = {"dt", "step", "time"}  # `minimize`, `fix halt` and `fix dt/reset` move it by results.


class Foresight:
    def __init__(self, is_hopeful: bool) -> None:
        """A hopeful one takes the clock as known, and files as inputs."""
        self._foreseen = FORESEEN | (CLOCK if is_hopeful else set())
        self._is_hopeful = is_hopeful
        self._unforeseen: set[str] = set()  # Variables.

    def depends_on_results(self, text: str) -> bool:
        """Give it every line in turn, so that it learns the variables."""
        words = [unquoted(word) for word in words_of(text)]
        is_variable = words[:1] == ["variable"] and len(words) > 2
        formulas = _IMMEDIATE.findall(text)
        if is_variable and words[2] in ("equal", "vector", "atom"):
            formulas += words[3:]
        elif words[:1] == ["if"]:  # Its branches come later, as lines of their own.
            text = " ".join(words[at + 1] for at, w in enumerate(words[:-1]) if w in ("if", "elif"))
            formulas = _IMMEDIATE.findall(text)
        names = {name for each in formulas for name in NAME.findall(each) if name[:2] != "v_"}
        used = {"".join(groups) for groups in _VARIABLE.findall(text)}
        depends = bool(names - self._foreseen or used & self._unforeseen)
        if is_variable:
            depends |= words[2] == "file" and not self._is_hopeful
            (self._unforeseen.add if depends else self._unforeseen.discard)(words[1])
        return depends
