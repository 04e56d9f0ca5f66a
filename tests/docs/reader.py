"""Follows a page as a reader would: saves its files, types its commands and runs its code."""

import dataclasses
import importlib
import importlib.util
import re
import shlex
import subprocess
import sys
import tomllib
from pathlib import Path

import click

import lockstep
from lockstep.bundle import loading
from lockstep.cli import main
from lockstep.cluster.hosts.hosts import ClusterFile
from tests.apps.md.harness import toml
from tests.docs.pages import GIVEN, ROOT

# These are only checked for their spelling. Other tests run them, or they are the tests.
_ELSEWHERE = re.compile(
    r"""^(make|git|cd|pip|sbatch|scancel|ssh)\b | python\ -m\ (benchmarks|tests) | pytest
    | lockstep\ (demo|dashboard|cluster\ host) | lab\.toml | --slurm""",
    re.X,
)
_WITH_VIRTUAL_CORES = f"""#!/bin/sh
case "$1 $2" in "run "* | "cluster start") set -- "$@" --virtual-cores ;; esac
exec {shlex.quote(sys.executable)} -m lockstep "$@"
"""
# A piece of a run file or a cluster file is tried within one of these.
_MD = {
    "app": "md",
    "steps": 1,
    "lattice": {"kind": "fcc", "cells": 4, "density": 0.8, "fractions": [0.5, 0.5]},
}
_CLUSTER = {"hosts": ["a", "b"], "data": "/scratch"}
_FUNCTIONS = ("start", "simulate", "analyse")


def shell(script, folder):
    """A variable named `run` lasts from one script to the next."""
    prelude = f'PATH="{folder}/.venv/bin:$PATH"; run=$(cat .run)'
    done = subprocess.run(
        ["bash", "-eo", "pipefail", "-c", f'{prelude}\n{script}\necho "$run" > .run'],
        cwd=folder,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, f"{script}\n{done.stdout}{done.stderr}"


def furnish(folder):
    (folder / "examples").symlink_to(ROOT / "examples")
    (folder / ".venv/bin").mkdir(parents=True)
    files = {".run": "", ".venv/bin/activate": "", ".venv/bin/lockstep": _WITH_VIRTUAL_CORES}
    for name, text in (GIVEN | files).items():
        (folder / name).write_text(text)
    (folder / ".venv/bin/lockstep").chmod(0o755)


class Reader:
    """Works in the current directory."""

    def __init__(self, examples):
        self._folder = Path.cwd()
        self._names = {"__name__": "example"}
        self._has_lammps = importlib.util.find_spec("lammps") is not None
        self._needs_lammps = False
        furnish(self._folder)
        for example in examples:
            if name := example.file or (example.language == "json" and "costs.jsonl"):
                Path(name).write_text(example.text)

    def follow(self, example):
        getattr(self, f"_{example.language}")(example.text)

    def _sh(self, text):
        typed = []
        for line in text.replace("\\\n", " ").splitlines():
            if _ELSEWHERE.search(line) or (self._needs_lammps and not self._has_lammps):
                _check_spelling(shlex.split(line, comments=True))
            else:
                typed.append(line)
        shell("\n".join(typed), self._folder)

    def _python(self, text):
        code = compile(text, "<example>", "exec")
        if _ELSEWHERE.search(text) or re.search(
            r"read_atoms\(|Gang\(|drivers\.", text
        ):  # A command runs it.
            return
        exec(code, self._names)
        if "program" in self._names:  # A later example replaces some of its functions.
            functions = {name: self._names[name] for name in _FUNCTIONS}
            program = dataclasses.replace(self._names["program"], steps=2, **functions)
            assert [result["step"] for result in lockstep.run_inline(program)] == [0, 1]

    def _toml(self, text):
        table = tomllib.loads(text)
        if {"hosts", "ledger"} & {*table}:
            lockstep.read_settings(_CLUSTER | table, ClusterFile)
            return
        table = table if "app" in table else _MD | table
        self._needs_lammps = table["app"] == "lammps"
        if not self._needs_lammps:  # Its page runs it with a command.
            path = Path("example.toml")
            path.write_text("".join(f"{key} = {toml(value)}\n" for key, value in table.items()))
            program = loading.load(path)
            if table["app"] == "md":
                assert next(lockstep.run_inline(program))["atoms"] > 0

    def _json(self, text):
        """It is the cost table that a run file on the page reads."""

    def _text(self, text):
        """Output, or a drawing."""

    def _yaml(self, text):
        """It configures another product."""


def _check_spelling(words):
    if words[0] == "make":
        subprocess.run(["make", "--dry-run", *words[1:]], cwd=ROOT, check=True, capture_output=True)
    elif Path(words[0]).name == "lockstep":
        command, rest = main, words[1:]
        while isinstance(command, click.Group):
            command = command.get_command(click.Context(command), rest.pop(0))
        assert command is not None, words
        known = {name for parameter in command.params for name in parameter.opts}
        assert {word.partition("=")[0] for word in rest if word.startswith("--")} <= known, words
