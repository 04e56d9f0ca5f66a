"""Makes the kernels for pair styles on branches that the rehearsal has not taken."""

import contextlib

from lockstep.apps.lammps.driver.interpreter import Interpreter
from lockstep.apps.lammps.text.script import Line, commands_in

Command = tuple[str | int, ...]
"""The file and the number of its line, and its words."""

_NEEDED = ("pair_style", "pair_coeff", "variable")


def bind_styles(rehearsal: Interpreter, lines: list[Line], reached: set[Command]) -> None:
    """Executes all commands that set a pair style, in order. No run may follow."""
    found = [(line, words) for line in lines for words in commands_in(line.code)]
    found = [(line, words) for line, words in found if words[0] in _NEEDED]
    if all((e.file, e.number, *words) in reached or words[0] == "variable" for e, words in found):
        return
    instance = rehearsal.instance
    for line, words in found:
        if words[0] == "pair_style":
            _bind(rehearsal)
        saved = instance.save(list) if words[0] != "variable" else None
        try:
            text = " ".join(f'"{each}"' if " " in each else each for each in words)
            Interpreter.interpret(rehearsal, line._replace(text=text))
        except Exception:  # It may be meant for another system.
            if saved:
                instance.load(saved)
    _bind(rehearsal)


def _bind(rehearsal: Interpreter) -> None:
    with contextlib.suppress(Exception):
        rehearsal.stand_ins.begin_run()
