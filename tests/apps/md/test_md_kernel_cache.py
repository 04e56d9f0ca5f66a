"""Where compiled kernels go, and when they are compiled again."""

import os
import subprocess
import sys
import tempfile

import pytest

from lockstep.apps.kernels import store


@pytest.fixture(autouse=True)
def cache(tmp_path, monkeypatch):
    monkeypatch.setenv(store.VARIABLE, str(tmp_path / "cache"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "home"))
    return tmp_path / "cache"


@pytest.fixture
def chosen(tmp_path, cache, monkeypatch):
    for each in (cache, tmp_path / "home"):
        each.touch()  # Not even root can make a folder below it.
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))

    def choose():
        store._first_writable.cache_clear()
        return store.own_folder()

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


_SHARED = """
import os, pathlib, signal, sys, time
from numba.extending import overload
from lockstep.apps.kernels import compiling
from lockstep.apps.kernels.kernel import Kernel, load_all

parent, begun, fate = os.getpid(), pathlib.Path("begun"), sys.argv[1]
os.sched_getaffinity = lambda _: {0, 1}
if fate == "SIGSTOP":
    compiling._PATIENCE_S = 1.0

def meet(x): ...

@overload(meet)
def while_compiling(x):
    if os.getpid() != parent:
        begun.touch()
        os.kill(os.getpid(), getattr(signal, fate))
    while not begun.exists():
        time.sleep(0.01)
    return lambda x: x

@Kernel
def one(x: int) -> int:
    return meet(x) + 1

@Kernel
def two(x: int) -> int:
    return meet(x) + 2

compiling.warm_up(lambda: load_all(one, two))
print(one(0), two(0), sum(len(each.load().stats.cache_misses) for each in (one, two)))
try:
    os.wait()
except ChildProcessError:
    print("alone")
"""


@pytest.mark.parametrize(("fate", "own"), [("SIGCONT", "1"), ("SIGKILL", "2"), ("SIGSTOP", "2")])
def test_a_helper_shares_the_compiling_and_may_fail(tmp_path, fate, own):
    (tmp_path / "shared.py").write_text(_SHARED)
    command = [sys.executable, "shared.py", fate]
    said = subprocess.check_output(command, cwd=tmp_path, text=True, timeout=100)
    assert said.split() == ["1", "2", own, "alone"]


_ON_A_NODE = """
import os
from lockstep.apps.kernels import compiling
from lockstep.apps.kernels.kernel import Kernel
from lockstep.model import parallel

parallel.processes_max = 1  # As when a node loads a bundle.
os.sched_getaffinity = lambda _: {0, 1}
os.register_at_fork(before=lambda: print("forked", flush=True))

@Kernel
def one(x: int) -> int:
    return x + 1

compiling.warm_up(one.load)
print(one(0))
"""


def test_a_node_compiles_in_one_process_since_its_cores_are_granted(tmp_path):
    (tmp_path / "node.py").write_text(_ON_A_NODE)
    said = subprocess.check_output([sys.executable, "node.py"], cwd=tmp_path, text=True)
    assert said.split() == ["1"]


def test_helpers_fill_the_cache_for_the_nodes(tmp_path):
    script = _ON_A_NODE.replace("max = 1", "max = 3").replace("{0, 1}", "{0, 1, 2}")
    script = script.replace("compiling.warm_up(", "print(one.is_cached())\ncompiling.fill_cache(")
    script = script.replace("one(0)", "one.is_cached(), len(one.load().stats.cache_misses)")
    (tmp_path / "client.py").write_text(script)
    said = subprocess.check_output([sys.executable, "client.py"], cwd=tmp_path, text=True)
    assert said.split() == ["False", *["forked"] * 3, "True", "0"]


@pytest.mark.parametrize(
    "tear",
    [lambda _: b"", lambda data: data[:5000], lambda data: data[:4096] + bytes(4096) + data[8192:]],
    ids=["empty", "short", "hole"],
)
def test_a_file_that_a_power_cut_tore_counts_as_absent(cache, tear):
    store.put("kernel", code := b"code" * 5000)
    (cache / "kernel").write_bytes(tear((cache / "kernel").read_bytes()))
    assert store.get("kernel") is None
    store.put("kernel", code)
    assert store.get("kernel") == code


_VARIED = """
import numpy as np
from lockstep.apps.kernels.kernel import In1, Kernel

def adding(offset):
    def total(x: In1) -> float:
        return (x * x + offset).sum()
    return Kernel(total)

kernels = [adding(1.0), adding(2.0)]
print(*(each(np.arange(100.0)) for each in kernels), len(kernels[0].load().stats.cache_misses))
"""


def test_what_may_change_the_code_is_compiled_again_and_other_processors_share_it(tmp_path, cache):
    def is_compiled(first="", **settings):
        (tmp_path / "varied.py").write_text(_VARIED)
        named = {f"NUMBA_{name}": value for name, value in settings.items()}
        command = [sys.executable, "-c", f"{first}import varied"]
        said = subprocess.check_output(command, cwd=tmp_path, env=os.environ | named, text=True)
        assert said.split()[:2] == ["328450.0", "328550.0"]
        return said.split()[2] == "1"

    assert is_compiled(CPU_NAME="generic", CPU_FEATURES="+sse2")
    assert not [*cache.glob("machine-*")]
    for _ in range(2):
        assert not is_compiled(CPU_NAME="generic", CPU_FEATURES="-sse4.2")
        assert len([*cache.glob("machine-*")]) == 2
    assert is_compiled(CPU_NAME="generic", CPU_FEATURES="+sse2", BOUNDSCHECK="1")
    upgrade = "import lockstep; lockstep.__version__ = '99'; "
    assert is_compiled(upgrade, CPU_NAME="generic", CPU_FEATURES="+sse2")
