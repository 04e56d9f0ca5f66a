"""`export`, `render` and a branch may be given anybody's snapshot."""

import os

import numpy as np
import pytest

import lockstep
from lockstep.output import inert
from lockstep.protocol.arena import aligned
from lockstep.worker import encoding
from tests.bundle.test_same_program_everywhere import python

PROGRAM = """
import os
import lockstep
from tests.bundle.test_same_program_everywhere import python

class Trap:
    def __reduce__(self):
        return os.mkdir, ({mark!r},)

@lockstep.task
def trap():
    return Trap()

def simulate(step):
    for name in ("header", "report"):
        step.save(name, trap())

program = lockstep.Program(
    simulate=simulate,
    analyse=lambda step: None,
    partitions=1,
    steps=1,
    keep_last=True,
    identity={{"{app} format": 1}},
)
"""


@pytest.mark.parametrize("app", ["md", "lammps"])
def test_export_and_render_run_no_code_from_a_snapshot(cli, tmp_path, app):
    mark, out = tmp_path / "mark", tmp_path / "out"
    (tmp_path / "trap.py").write_text(PROGRAM.format(mark=str(mark), app=app))
    (tmp_path / "view.toml").write_text("[analysis]\n")
    cli("run", tmp_path / "trap.py", "--inline", "--out", out)
    for command, file in (("export", "atoms.data"), ("render", "view.toml")):
        assert "could run code" in cli(command, out, tmp_path / file, code=1)
    if app == "md":
        branch = 'app = "md"\nsteps = 1\ninput = "out/snapshots/step-000000.snapshot"\n'
        (tmp_path / "branch.toml").write_text(branch)
        assert "could run code" in cli("run", tmp_path / "branch.toml", "--inline", code=1)
    assert not mark.exists()
    with pytest.raises(lockstep.LockstepError, match="trusted=True"):
        lockstep.read_snapshot(out).piece(0)["header"]
    lockstep.read_snapshot(out, trusted=True).piece(0)["header"]
    assert mark.exists()


def read(value):
    form, parts = encoding.parts_of(value)
    return inert.read(form, -1, b"".join(bytes(p).ljust(aligned(p.nbytes), b"\0") for p in parts))


def test_plain_values_and_arrays_are_read():
    table = np.arange(12.0).reshape(3, 4)
    value = {
        "a": table,
        "f": table.T,
        "cut": table[:, ::2],
        "n": np.int32(3),
        "t": (1.5, "x", None),
    }
    np.testing.assert_equal(read(value), value)
    assert read(2.5) == 2.5


@pytest.mark.parametrize("value", [np.array([None, 1]), os.getcwd, lambda: 1])
def test_anything_else_is_refused(value):
    with pytest.raises(lockstep.LockstepError, match="could run code"):
        read(value)


def test_a_plain_dataclass_is_read_only_if_the_reader_has_imported_it(tmp_path, cli):
    (file := tmp_path / "heat.py").write_text("""
import dataclasses, lockstep
@dataclasses.dataclass(frozen=True)
class Bath:
    heat: int
@dataclasses.dataclass
class Hooked:
    def __post_init__(self): pass
simulate = lambda step: (step.save("plain", Bath(300)), step.save("hooked", Hooked()))
program = lockstep.Program(simulate=simulate, analyse=id, partitions=1, steps=1, keep_every=1)
""")
    cli("run", file, "--inline", "--out", tmp_path / "out")
    read = "import {}; print(lockstep.read_snapshot('out').piece(0)['{}'])"
    assert python(tmp_path, "-c", read.format("heat, lockstep", "plain")) == "Bath(heat=300)\n"
    for words in ("lockstep", "plain"), ("heat, lockstep", "hooked"):
        with pytest.raises(AssertionError, match="could run code"):
            python(tmp_path, "-c", read.format(*words))
