"""Writes small gangs, whose ranks each save a value "x"."""

import os
import subprocess
import sys
import textwrap

import lockstep

OPEN_MPI = os.environ.get("LOCKSTEP_TEST_OPEN_MPI")  # The folder that has its bin/ and lib/.

AS_BUNDLED = """
import lockstep.model.bundled
lockstep.model.bundled.is_bundled = callable
"""
"""Lets a program's tasks stand for Lockstep's own, which may be suspended."""

_PROGRAM = """
import os, signal, subprocess, sys, time
from pathlib import Path
import numpy as np
import lockstep

HERE = Path({folder!r})

def die_once():
    if not (HERE / "died").exists():
        (HERE / "died").touch()
        os.kill(os.getpid(), signal.SIGKILL)

def analyse(step):
    step.publish("x", step.gather(step.snapshot("x")))

{code}

gang = lockstep.Gang(main, **{options!r})
program = lockstep.Program(simulate=gang, analyse=analyse, partitions={ranks}, steps={steps})
"""


def gang(folder, code, ranks=2, steps=3, **options):
    """`code` defines `main`."""
    given = {"folder": str(folder), "ranks": ranks, "steps": steps, "options": options}
    (path := folder / "sim.py").write_text(_PROGRAM.format(code=textwrap.dedent(code), **given))
    return path


def compiled(folder, body, mpi=sys.prefix, **options):
    """`body` is that of a C program's `main`, after `MPI_Init`."""
    headers = ("lockstep", "mpi", "stdio", "stdlib", "unistd")
    (folder / "code.c").write_text(
        "".join(f"#include <{name}.h>\n" for name in headers)
        + "int main(void) { int rank; double x = 1; MPI_Init(0, 0);"
        + f"MPI_Comm_rank(MPI_COMM_WORLD, &rank); {body} }}"
    )
    flags = [f"-I{lockstep.include_folder()}", f"-I{mpi}/include", f"-L{mpi}/lib", "-lmpi"]
    command = ["cc", "code.c", "-o", "code", *flags, f"-Wl,-rpath,{mpi}/lib"]
    subprocess.run(command, cwd=folder, check=True)
    code = "CODE = lockstep.input_file('code')\ndef main(rank): rank.execute([CODE])"
    return gang(folder, code, **options)


def values(run):
    return [line["x"] for line in run.results()]
