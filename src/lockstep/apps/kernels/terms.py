"""Lets one compiled loop call any kernel, C function or Python function, by its address.

A *term* takes a chunk of work, which is `firsts` and `others`, and adds its results to `out`. Its
further arguments are bound beforehand. All of them lie in a row of 64-bit *words*: a number as it
is, an array as its address and then its shape, and a tuple as its entries.

A *call* is a kernel with all its arguments bound. Python calls it faster that way too.
"""

import contextlib
import ctypes
import functools
import pickle
import struct
from collections.abc import Callable, Sequence
from typing import Annotated, Any, NamedTuple

import numpy as np
from llvmlite import binding, ir  # type: ignore[import-untyped, unused-ignore]
from numba import types
from numba.core.compiler_lock import global_compiler_lock
from numpy.typing import NDArray

from lockstep.apps.kernels import atomics
from lockstep.apps.kernels.compiling import Taken
from lockstep.apps.kernels.kernel import Indices, IndicesIn, Kernel, Out2, Reals, inlined, signed

Table = Annotated[NDArray[np.int64], types.Array(types.int64, 2, "C")]
"""A row for each term."""

_ADDRESS, _HAS_FAILED, _CHUNK, _BOUND = 0, 1, 2, 9
_INT, _WORD = ir.IntType(32), ir.IntType(64)
_Memory = ctypes.c_char * (1 << 46)  # It serves all lengths, since ctypes is slow to make a type.
_ENGINES: list[Any] = []  # They hold the entries, which Numba's would take 0.1 s each to optimise.
_CALLBACK = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.POINTER(ctypes.c_int64))


class Term(NamedTuple):
    address: int
    """Of a C function that takes the words, and returns whether it has failed."""
    bound: tuple[Any, ...]
    failure: Callable[[], BaseException] = MemoryError
    """Says why. It also keeps alive what the function needs."""


def of_kernel(kernel: Kernel[..., None], *bound: Any) -> Term:
    return _bind(kernel, 3, bound)


def call_of(kernel: Kernel[..., None], *bound: Any) -> Term:
    return _bind(kernel, 0, bound)


def _bind(kernel: Kernel[..., None], skipped: int, bound: tuple[Any, ...]) -> Term:
    address, kinds, raised = _entry(kernel)
    pairs = zip(bound, kinds[skipped:], strict=True)
    bound = (*(float(x) if kind == types.float64 else x for x, kind in pairs),)
    return Term(address, bound, functools.partial(_unpickled, raised))


class _Raised(ctypes.Structure):
    """How Numba describes an exception whose arguments are constants."""

    _fields_ = (("pickled", ctypes.c_void_p), ("size", ctypes.c_int32))


def _unpickled(raised: ctypes.c_void_p) -> BaseException:
    found = _Raised.from_address(raised.value or 0)
    kind, arguments, _ = pickle.loads(ctypes.string_at(found.pickled, found.size))
    error: BaseException = kind(*arguments or ())
    return error


def of_function(function: Callable[[Indices, Indices, Reals], None]) -> Term:
    errors = []

    def call(words: Any) -> bool:
        firsts, entries, others, listed, out, rows, width = words[: _BOUND - _CHUNK]
        try:
            lists = _array_at(firsts, entries, np.int32), _array_at(others, listed, np.int32)
            function(*lists, _array_at(out, rows * width, np.float64).reshape(rows, width))
        except BaseException as error:
            errors.append(error)
        return bool(errors)

    callback = _CALLBACK(call)
    return Term(address_of(callback), (), functools.partial(lambda _: errors[0], callback))


def address_of(function: Any) -> int:
    return ctypes.cast(function, ctypes.c_void_p).value or 0


class Terms:
    def __init__(self, terms: Sequence[Term]) -> None:
        self._terms, bound = terms, [_words(term.bound) for term in terms]
        self.table = np.zeros((len(terms), _BOUND + max(map(len, bound))), np.int64)
        for row, term, words in zip(self.table, terms, bound, strict=True):
            row[_ADDRESS], row[_BOUND : _BOUND + len(words)] = term.address, words

    def add(self, firsts: Indices, others: Indices, out: Reals) -> None:
        if not _add(self.table, firsts, others, out):
            raise self.failure()

    def call(self) -> None:
        """If they are calls."""
        if not _call(self.table):
            raise self.failure()

    @property
    def has_failed(self) -> bool:
        return bool(self.table[:, _HAS_FAILED].any())

    def failure(self) -> BaseException:
        return self._terms[int(self.table[:, _HAS_FAILED].argmax())].failure()


def around(inner: Sequence[Terms], call: Term) -> Term:
    """A call that calls those by their tables, and fails if they do."""

    def failure() -> BaseException:
        return next((each for each in inner if each.has_failed), call).failure()

    return call._replace(failure=failure)


@inlined
def add(table: Table, firsts: Indices, others: Indices, out: Reals) -> bool:
    """Calls all terms, and returns whether none has failed."""
    for at in range(len(table)):
        row = table[at, _CHUNK:]
        row[0], row[1] = signed(firsts.ctypes.data), len(firsts)
        row[2], row[3] = signed(others.ctypes.data), len(others)
        row[4], row[5], row[6] = signed(out.ctypes.data), len(out), out.shape[1]
        if atomics.call_with_two(table[at, _ADDRESS], signed(row.ctypes.data), 0):
            table[at, _HAS_FAILED] = True
            return False
    return True


@Kernel
def _add(table: Table, firsts: IndicesIn, others: IndicesIn, out: Out2) -> bool:
    return add(table, firsts, others, out)


@inlined
def call(table: Table) -> bool:
    """A table of calls, until one fails. Returns whether none has."""
    for row in table:
        if atomics.call_with_two(row[_ADDRESS], signed(row[_BOUND:].ctypes.data), 0):
            row[_HAS_FAILED] = True
            return False
    return True


@Kernel
def _call(table: Table) -> bool:
    return call(table)


def load_calls(*kernels: Kernel[..., None]) -> None:
    """Those that will be bound, since each needs a little code that no cache holds."""
    _call.load()
    for each in kernels:
        with contextlib.suppress(Taken):
            _entry(each)


def _words(values: tuple[Any, ...]) -> list[int]:
    words: list[int] = []
    for value in values:
        if isinstance(value, np.ndarray):
            assert value.flags.c_contiguous
            words += [value.ctypes.data, *value.shape]
        elif isinstance(value, tuple):
            words += _words(value)
        else:
            words += struct.unpack("q", struct.pack("d" if type(value) is float else "q", value))
    return words


def _array_at(address: int, count: int, dtype: Any) -> Any:
    memory: Any = _Memory.from_address(address)
    return np.frombuffer(memory, dtype, count)


@functools.cache
@global_compiler_lock  # type: ignore[untyped-decorator]
def _entry(kernel: Kernel[..., None]) -> tuple[int, tuple[Any, ...], ctypes.c_void_p]:
    """A C function that hands the words on to the kernel, their types, and what it last raised."""
    compiled = kernel.compiled()
    context, name = compiled.target_context, compiled.fndesc.llvm_func_name
    module, kinds = ir.Module(), compiled.signature.args
    entry = ir.Function(module, ir.FunctionType(_INT, [_WORD.as_pointer()]), f"term.{name}")
    builder, places = ir.IRBuilder(entry.append_basic_block()), iter(range(1 << 16))

    def take(kind: Any) -> Any:
        place = builder.gep(entry.args[0], [_WORD(next(places))])
        return builder.load(builder.bitcast(place, kind.as_pointer()))

    def flat(kind: Any) -> list[Any]:
        """As Numba passes it. Its own way there, through nested structures, takes 0.2 s."""
        if isinstance(kind, types.BaseTuple):
            return [word for each in kind for word in flat(each)]
        if not isinstance(kind, types.Array):
            return [take(context.get_argument_type(kind))]
        item, owner = context.get_data_type(kind.dtype), ir.IntType(8).as_pointer()(None)
        data, shape = take(item.as_pointer()), [take(_WORD) for _ in range(kind.ndim)]
        strides, count = [_WORD(context.get_abi_sizeof(item))], functools.reduce(builder.mul, shape)
        for length in shape[:0:-1]:
            strides.insert(0, builder.mul(strides[0], length))
        return [owner, owner, count, strides[-1], data, *shape, *strides]

    target = builder.inttoptr(
        _WORD(compiled.library.get_pointer_to_function(name)),
        context.call_conv.get_function_type(types.none, kinds).as_pointer(),
    )
    given = [word for kind in kinds for word in flat(kind)]
    result, error = (builder.alloca(each.pointee) for each in target.type.pointee.args[:2])
    status = context.call_conv._get_return_status(
        builder, builder.call(target, [result, error, *given]), builder.load(error)
    )
    raised = ctypes.c_void_p()
    with builder.if_then(status.is_error):
        builder.store(
            builder.load(error), builder.inttoptr(_WORD(ctypes.addressof(raised)), error.type)
        )
    builder.ret(builder.zext(status.is_error, _INT))
    machine = binding.Target.from_default_triple().create_target_machine(opt=0, jit=True)
    _ENGINES.append(binding.create_mcjit_compiler(binding.parse_assembly(str(module)), machine))
    _ENGINES[-1].finalize_object()
    return _ENGINES[-1].get_function_address(entry.name), kinds, raised
