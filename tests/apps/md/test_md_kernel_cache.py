"""Where compiled kernels go, and when they are compiled again."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numba
import pytest

from lockstep.apps.kernels import kernel_cache


@pytest.fixture
def chosen(tmp_path, monkeypatch):
    (tmp_path / "file").touch()  # Not even root can make a folder below it.
    monkeypatch.setattr(kernel_cache, "__file__", str(tmp_path / "file/kernel_cache.py"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "file"))
    monkeypatch.setenv("NUMBA_CACHE_DIR", "")
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))

    def choose():
        monkeypatch.setattr(numba.config, "CACHE_DIR", "")
        kernel_cache.ensure_writable()
        return Path(numba.config.CACHE_DIR)

    return choose


def test_kernels_go_to_one_private_temporary_folder(tmp_path, chosen):
    assert chosen() == chosen() == tmp_path / f"lockstep-kernels-{os.getuid()}"
    assert chosen().stat().st_mode & 0o777 == 0o700


def test_a_folder_that_others_can_write_is_not_used(chosen):
    usual = chosen()
    usual.chmod(0o777)
    assert chosen() != usual


_PACKAGE = {
    "__init__.py": "",
    "constants.py": "OFFSET = 1\n",
    "helpers.py": """
from lockstep.apps.kernels.kernel import inlined
from mine.constants import OFFSET

@inlined
def scaled(x):
    return 2 * x + OFFSET
""",
    "kernels.py": """
from lockstep.apps.kernels.kernel import Kernel
from mine import helpers

@Kernel
def user(x: int) -> int:
    return helpers.scaled(x)

@Kernel
def other(x: int) -> int:
    return x
""",
}


def test_an_edit_renews_the_kernels_that_it_reaches_and_no_others(tmp_path):
    (tmp_path / "mine").mkdir()
    for name, text in _PACKAGE.items():
        (tmp_path / "mine" / name).write_text(text)
    script = (
        "from mine.kernels import *;"
        "print(user(10), *(len(each.load().stats.cache_misses) for each in (user, other)))"
    )

    def run_after(name, old, new):
        (tmp_path / "mine" / name).write_text(_PACKAGE[name].replace(old, new))
        command = [sys.executable, "-Bc", script]
        return subprocess.check_output(command, cwd=tmp_path, text=True).split()

    assert run_after("helpers.py", "", "") == ["21", "1", "1"]
    assert run_after("helpers.py", "", "") == ["21", "0", "0"]
    assert run_after("helpers.py", "2 *", "3 *") == ["31", "1", "0"]
    assert run_after("constants.py", "1", "5") == ["35", "1", "0"]
