"""Compiles the helpers of kernels only as far as LLVM's code, which the kernels then take in.

Numba would optimise each one, with all that it calls, and make machine code that nothing runs.
See journal/compiling-in-parallel.md.
"""

from typing import Any

from numba.core import codegen, compiler


class _Unbuilt(codegen.JITCodeLibrary):  # type: ignore[misc]
    def _optimize_functions(self, module: Any) -> None:
        module.data_layout = self._codegen._data_layout

    def _optimize_final_module(self) -> None:
        pass

    def _finalize_final_module(self) -> None:
        self._finalized = True


class Compiler(compiler.Compiler):  # type: ignore[misc]
    def compile_extra(self, function: Any) -> Any:
        state = self.state
        state.library = _Unbuilt(state.targetctx.codegen(), function.__qualname__)
        state.flags.no_compile = True
        key = object().__sizeof__  # Numba knows a function by a built-in one of its own.
        result = super().compile_extra(function)._replace(entry_point=key)
        state.targetctx.insert_user_function(result.entry_point, result.fndesc, [result.library])
        return result
