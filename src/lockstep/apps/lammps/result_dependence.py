"""Tells which lines of a script depend on the results of its dynamics."""

import re

from lockstep.apps.lammps.script import substitutions, unquoted, words_of

_VARIABLE = re.compile(r"\$\{(\w+)\}|\$(\w)|\bv_(\w+)")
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
        self._uses: dict[str, set[str]] = {}  # Those that each evaluates whenever it is asked for.

    def depends_on_results(self, text: str, is_printed: bool = False) -> bool:
        """Give it every line in turn. One that the script has printed may hold any result."""
        words = [unquoted(word) for word in words_of(text)]
        is_variable = words[:1] == ["variable"] and len(words) > 2
        if words[:1] == ["if"]:  # Its branches come later, as lines of their own.
            text = " ".join(words[at + 1] for at, w in enumerate(words[:-1]) if w in ("if", "elif"))
        formulas = [each.formula for each in substitutions(text, in_quotes=True)]
        lasting = words[3:] if is_variable and words[2] in ("equal", "vector", "atom") else []
        if is_variable and words[2] == "format":
            lasting = [f"v_{name}" for name in words[3:4]]
        names = {name for name in NAME.findall(" ".join(formulas + lasting)) if name[:2] != "v_"}
        used = self._reached(_variables_in(" ".join([text, *lasting])))
        depends = is_printed or bool(names - self._foreseen or used & self._unforeseen)
        if is_variable:
            depends |= words[2] == "file" and not self._is_hopeful
            (self._unforeseen.add if depends else self._unforeseen.discard)(words[1])
            self._uses[words[1]] = {*re.findall(r"\bv_(\w+)", " ".join(lasting))}
        return depends

    def _reached(self, variables: set[str]) -> set[str]:
        """A formula may name a variable that is defined, or defined anew, only later."""
        while more := {used for each in variables for used in self._uses.get(each, ())} - variables:
            variables = variables | more
        return variables


def _variables_in(text: str) -> set[str]:
    return {"".join(groups) for groups in _VARIABLE.findall(text)}
