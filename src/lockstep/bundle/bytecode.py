"""Reads what a code object's instructions name, store and call, in any supported Python."""

import dis
import inspect
import re
from collections import defaultdict
from collections.abc import Iterator
from types import CodeType, FrameType

Position = tuple[int, int]
Span = tuple[Position, Position]

CALLS = ("CALL", "CALL_KW", "CALL_FUNCTION_EX")
ATTRIBUTES = ("LOAD_ATTR", "LOAD_METHOD", "LOAD_SUPER_ATTR")
_FUSED = re.compile(r"(\w+?)_((?:LOAD|STORE)_FAST\w*)")  # From Python 3.13 on.
_BEGIN_WITH_OPERAND = (*ATTRIBUTES, "PUSH_NULL", "BINARY_", "STORE_ATTR", "STORE_S", "DELETE_")


def steps_of(code: CodeType) -> list[dis.Instruction]:
    """Each names one variable at most, so an instruction that does the work of two becomes two."""
    whole = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    steps, starts = [], set[Position]()
    for at, step in enumerate(whole):
        starts.add(span(step)[0])
        if fused := _FUSED.fullmatch(step.opname):
            first, second = step.argval
            place = _place_of_second(step, whole[at + 1 :], starts)
            steps.append(step._replace(opname=fused[1], argval=first))
            steps.append(step._replace(opname=fused[2], argval=second, positions=place))
            starts.add(span(steps[-1])[0])
        else:
            steps.append(step)
    return steps


def _place_of_second(
    fused: dis.Instruction, later: list[dis.Instruction], starts: set[Position]
) -> dis.Positions | None:
    """Python keeps only the first's. The second begins where no other does, but what uses it."""
    (line, _), (_, end) = span(fused)
    between: list[Position] = []
    for step in later if fused.opname.partition("_FAST")[2].count("LOAD") else ():
        if (start := span(step)[0]) in starts or start[0] < line:
            break
        if step.opname.startswith(_BEGIN_WITH_OPERAND) and all(start < each for each in between):
            return dis.Positions(start[0], start[0], start[1], start[1] + len(fused.argval[1]))
        between.append(start)
    is_next_operand = fused.opname.startswith("LOAD")
    return dis.Positions(line, line, end + 1, end + 2) if is_next_operand else fused.positions


def span(step: dis.Instruction) -> Span:
    """In the source. A call begins where its function is named."""
    line, last_line, column, last_column = (each or 0 for each in step.positions or [0] * 4)
    return (line, column), (last_line, last_column)


def targets(steps: list[dis.Instruction]) -> Iterator[tuple[int, int]]:
    """Each call, with the last step that makes its function, or with itself if none shows."""
    begun = defaultdict[Position, list[int]](list)
    for at, step in enumerate(steps):
        start, end = span(step)
        if step.opname in CALLS:
            # What Python calls by itself, such as a decorator, has the span of its call.
            found = (n for n in begun[start][::-1] if span(steps[n])[1] < end or _loads(steps[n]))
            yield at, next(found, at)
        if step.opname != "PUSH_NULL":
            begun[start].append(at)


def argument(code: CodeType, steps: list[dis.Instruction], call: int, at: int) -> int | str | None:
    """The position or keyword of the argument that a step is part of, if that shows."""
    (start, end), ends = span(steps[call]), list[Position]()
    inner = {
        (first, last) for first, last in map(span, steps[:call]) if start < first <= last < end
    }
    for _, last in sorted(inner, key=lambda each: (each[0], [-n for n in each[1]])):
        if not ends or ends[-1] < last:
            ends.append(last)
    if len(ends) != steps[call].arg or steps[call].opname == "CALL_FUNCTION_EX":
        return None
    before = steps[call - 1 - (steps[call - 1].opname == "PRECALL")]
    has_keywords = before.opname == "KW_NAMES" or steps[call].opname == "CALL_KW"
    keywords = code.co_consts[before.arg or 0] if has_keywords else ()
    keys: list[int | str | None] = [*range(len(ends) - len(keywords)), *keywords, None]
    return keys[sum(last < span(steps[at])[1] for last in ends)]


def refines(step: dis.Instruction) -> bool:
    """Whether it takes an attribute of the last value, or completes a function that is made."""
    return step.opname in (*ATTRIBUTES, "MAKE_FUNCTION", "SET_FUNCTION_ATTRIBUTE")


def stores(step: dis.Instruction) -> bool:
    return step.opname.startswith(("STORE_NAME", "STORE_GLOBAL", "STORE_FAST", "STORE_DEREF"))


def is_global(step: dis.Instruction) -> bool:
    return step.opname.endswith(("_NAME", "_GLOBAL"))


def is_local(step: dis.Instruction) -> bool:
    return "FAST" in step.opname or "DEREF" in step.opname


def has_arguments(steps: list[dis.Instruction], at: int) -> bool:
    return "CALL" not in next(each for each in steps[at + 1 :] if each.opname != "PUSH_NULL").opname


def is_stored(steps: list[dis.Instruction], at: int) -> bool:
    """Whether the function that is made there only gets a name. A decorator might call it."""
    return stores(next(each for each in steps[at + 1 :] if "FUNCTION" not in each.opname))


def parameters(code: CodeType, starred: bool = False) -> tuple[str, ...]:
    stars = (code.co_flags & (inspect.CO_VARARGS | inspect.CO_VARKEYWORDS)).bit_count()
    return code.co_varnames[: code.co_argcount + code.co_kwonlyargcount + stars * starred]


def is_class(code: CodeType) -> bool:
    return not code.co_flags & inspect.CO_OPTIMIZED


def furthest(frame: FrameType) -> int:
    """The last instruction that can have run: a later one may have jumped back."""
    end = frame.f_lasti
    for step in dis.get_instructions(frame.f_code):
        if step.opcode in dis.hasjrel and step.argval <= end < step.offset:
            end = step.offset
    return end


def _loads(step: dis.Instruction) -> bool:
    """A call's own tuples are its arguments, or their names."""
    return step.opname.startswith("LOAD_") and not isinstance(step.argval, tuple)
