"""Compiles the plugin, and turns Numba's kernels into libraries that need no Python.

A library has each kernel for AVX2 and for AVX-512. Both come from one piece of LLVM code that may
not be regrouped, so they give the same digits.
"""

import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import llvmlite.binding as llvm  # type: ignore[import-untyped, unused-ignore]
from numba import types

from lockstep.apps.kernels import store
from lockstep.apps.kernels.kernel import Kernel
from lockstep.apps.lammps import image
from lockstep.apps.md.forces.pair_style import compiler

_HERE = Path(__file__).parent
_PROCESSORS = {"avx2": "haswell", "avx512": "skylake-avx512"}
_OPTIONS = [
    "-O3",
    "-mavx2",
    "-mfma",
    "-ffp-contract=off",
    "-fno-strict-aliasing",
    "-fvisibility=hidden",
]
_OPTIONS += ["-std=c++17", "-shared", "-fPIC", "-s", "-Wl,-z,noexecstack", "-w"]
_ENTRY = """
extern "C" int avx2_{number}({parameters}), avx512_{number}({parameters});
EXPORTED int lockstep_kernel_{number}(const Word *w) {{
  void *result[8], *error;
  auto *kernel = lockstep_process.has_avx512 ? avx512_{number} : avx2_{number};
  const int status = kernel(result, &error, {arguments});
  if (status && status != -2) return 1;  // The second is for a result of None.
  {ending}
  return 0;
}}
"""


def plugin(lammps: Any) -> bytes:
    options = [*_OPTIONS, *compiler.options_for(lammps)]

    def build(target: Path) -> None:
        compiler.run([*options, str(_HERE / "plugin.cpp"), "-o", str(target)])

    return _cached("plugin", (options, image.build_id()), build)


def of_kernels(kernels: Sequence[Kernel[..., Any]]) -> bytes:
    """Each becomes an `Entry` of process.h. One that returns an array takes a place for it last."""
    compiled = [each.compiled() for each in kernels]
    codes = [each.library._get_module_for_linking().as_bitcode() for each in compiled]
    entries = [_entry(number, each.signature) for number, each in enumerate(compiled)]
    source = '#include "arrays.cpp"\n' + "".join(entries)

    def build(target: Path) -> None:
        (files := [target.with_name("entries.cpp")])[0].write_text(source)
        for number, (each, code) in enumerate(zip(compiled, codes, strict=True)):
            for name, processor in _PROCESSORS.items():
                made = _object(code, each.fndesc.llvm_func_name, f"{name}_{number}", processor)
                files.append(target.with_name(f"{name}_{number}.o"))
                files[-1].write_bytes(made)
        compiler.run([*_OPTIONS, "-Wl,-z,defs", f"-I{_HERE}", *map(str, files), "-o", str(target)])

    # A kernel's name has a digest of its sources.
    names = [(each.fndesc.modname, each.fndesc.qualname) for each in compiled]
    return _cached("kernels", (names, source, llvm.llvm_version_info), build)


def _entry(number: int, signature: Any) -> str:
    """Numba passes an array as two owners, two sizes, its address, its shape and its strides."""
    arguments, at = [], 0
    for kind in signature.args:
        if isinstance(kind, types.Array):
            shape = [f"w[{at + 1 + axis}]" for axis in range(kind.ndim)]
            size = str(kind.dtype.bitwidth // 8)
            strides = [" * ".join([size, *shape[axis + 1 :]]) for axis in range(kind.ndim)]
            arguments += ["0", "0", " * ".join(shape), size, f"w[{at}]", *shape, *strides]
        else:
            arguments.append(f"((double *)w)[{at}]" if kind == types.float64 else f"w[{at}]")
        at += 1 + getattr(kind, "ndim", 0)
    kinds = ("double" if "double" in each else "Word" for each in arguments)
    return _ENTRY.format(
        number=number,
        parameters=", ".join(["void **", "void **", *kinds]),
        arguments=", ".join(arguments),
        ending="" if signature.return_type == types.none else f"copy_result(result, w[{at}]);",
    )


def _object(code: bytes, function: str, name: str, processor: str) -> bytes:
    module = llvm.parse_bitcode(code)
    for value in (*module.functions, *module.global_variables):
        if value.name == function:
            value.name, value.linkage, value.visibility = name, "external", "hidden"
        elif not value.is_declaration:
            value.linkage = "internal"
    target = llvm.Target.from_default_triple()
    machine = target.create_target_machine(processor, "", opt=3, reloc="pic", codemodel="small")
    passes = llvm.create_new_module_pass_manager()
    passes.add_global_dead_code_eliminate_pass()
    passes.run(module, llvm.create_pass_builder(machine, llvm.create_pipeline_tuning_options()))
    return bytes(machine.emit_object(module))


def _cached(kind: str, ingredients: object, build: Callable[[Path], None]) -> bytes:
    paths = sorted(path for end in ("*.cpp", "*.h", "libraries.py") for path in _HERE.glob(end))
    name = store.name_of(kind, (ingredients, [path.read_text() for path in paths]), ".so")
    if not (code := store.get(name)):
        with tempfile.TemporaryDirectory() as folder:
            build(target := Path(folder, "built.so"))
            store.put(name, code := target.read_bytes())
    return code
