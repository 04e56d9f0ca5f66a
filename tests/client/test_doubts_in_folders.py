"""Doubts follow the steps: into checkpoints, and out of a folder that computes them again."""

import pytest
from msgspec import structs

import lockstep
from lockstep.client import checkpoint
from lockstep.net import checkpoint_files as files
from lockstep.output import doubts
from lockstep.output.output import Output
from lockstep.output.verify import verify
from lockstep.protocol.client import Origin
from lockstep.protocol.doubts import Doubt
from lockstep.protocol.record import Phase, RunRecord, RunSpec
from tests.client.test_shared_cluster import running
from tests.faults.test_two_machines_that_differ import PROGRAM as DIFFERING

SPEC = RunSpec(name="run", bundle=b"", partitions=1, steps=100)
DOUBT = Doubt(("node",), "task", True, 3, 5)
RECORD = RunRecord(id="run", user="ann", submitted_at=0, spec=SPEC, phase=Phase.RUNNING)
PROGRAM = """
import lockstep

program = lockstep.Program(
    simulate=lambda step: step.save("x", step.number),
    analyse=lambda step: step.publish("x", step.number),
    partitions=1,
    steps=8,
)
"""
MD = """
app = "md"
steps = 5
keep_every = 2
timesteps_per_step = 1
lattice = { cells = 4, density = 0.8442 }

[analysis]
width = 32
height = 32
"""


def with_checkpoints(folder, steps):
    for step in steps:
        (path := folder / files.step_name(step)).mkdir()
        head = files.Head(run="run", spec=SPEC, origin=Origin(step, b"", b""))
        (path / files.HEAD).write_bytes(files.text_of(head))


def heads(folder):
    return [files.read_head(path) for path in files.saved_in(folder)]


def test_checkpoints_from_before_a_node_was_found_out_get_its_doubt(tmp_path):
    with_checkpoints(tmp_path, (2, 4, 9))
    files.note_doubts(tmp_path, structs.replace(RECORD, doubts=(DOUBT,)))
    assert [h.doubts for h in heads(tmp_path)] == [(DOUBT,), (structs.replace(DOUBT, last=4),), ()]


@pytest.mark.parametrize(
    ("known", "kept"),
    [
        ({"compared": 3}, [9, 7, 2]),
        ({"compared": 10, "doubts": (DOUBT,)}, [9, 7, 2]),
        ({"compared": 10}, [9, 7]),
        ({"compared": 10, "doubts": (structs.replace(DOUBT, first=0),)}, [9, 7, 1]),
    ],
    ids=["not yet compared", "spoilt", "sound", "a rare task puts all in doubt"],
)
def test_the_last_sound_checkpoint_gives_way_to_no_other(tmp_path, known, kept):
    with_checkpoints(tmp_path, (1, 2, 4, 7, 9))
    checkpoint.keep_newest(tmp_path, 2, structs.replace(RECORD, **known))
    assert [head.origin.step for head in heads(tmp_path)] == kept


@pytest.mark.parametrize(("first", "left"), [(3, []), (4, [structs.replace(DOUBT, last=3)])])
def test_doubts_go_aside_with_their_steps(tmp_path, first, left):
    (path := tmp_path / "sim.py").write_text(PROGRAM)
    out = tmp_path / "out"
    lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True).wait()
    doubts.note(out, structs.replace(RECORD, doubts=(DOUBT,)))
    with pytest.raises(lockstep.RunFailed, match="in doubt: steps 3 to 5"):
        lockstep.run(path, out=out, nodes=2, cores=1, virtual_cores=True).wait()
    with Output(out) as output:
        aside = output.move_aside(first)
    assert doubts.read(out) == left and bool(verify(out).problems) == bool(left)
    assert doubts.read(aside.path) == [DOUBT]


@pytest.fixture(scope="module")
def spoilt(tmp_path_factory):
    """A finished run on two machines that differ."""
    folder = tmp_path_factory.mktemp("spoilt")
    (folder / "sim.py").write_text(DIFFERING.format(value="np.full(3, x)", varies=False))
    with running(folder / "state", 2):
        run = lockstep.connect().submit(folder / "sim.py", nodes_min=2)
        with pytest.raises(lockstep.RunFailed, match="in doubt"):
            run.wait()
        yield run.id


@pytest.mark.parametrize("words", [["fetch"], ["checkpoint"], ["fetch", "--follow"]])
def test_a_command_copies_such_steps_and_then_fails(cli, spoilt, tmp_path, words):
    assert "Error: in doubt" in cli(*words, spoilt, tmp_path / "to", code=1)
    assert verify(tmp_path / ("to/results" if "checkpoint" in words else "to")).steps == 3


def test_so_does_python(spoilt, tmp_path):
    run = lockstep.connect().run(spoilt)
    for read in (lambda: run.fetch(tmp_path), lambda: [*run.results(follow=False)]):
        with pytest.raises(lockstep.RunFailed, match="in doubt"):
            read()
    assert verify(tmp_path).steps == run.fetch(tmp_path, allow_doubts=True)["steps"] == 3


def test_so_do_those_that_read_a_folder(cli, tmp_path):
    (file := tmp_path / "md.toml").write_text(MD)
    cli("run", file, "--inline", "--out", out := tmp_path / "out")
    doubts.note(out, structs.replace(RECORD, doubts=(DOUBT,)))
    cli("export", out, tmp_path / "sound.data", "--step", 2)
    for words in (
        ["export", out, tmp_path / "made.data"],
        ["render", out, file, "-o", tmp_path / "made"],
        ["movie", out, "-o", tmp_path / "made.gif"],
    ):
        assert "in doubt" in cli(*words, code=1) and words[-1].exists()
