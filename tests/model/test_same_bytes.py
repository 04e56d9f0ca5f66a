"""A deterministic program gives the same output, wherever and however it runs."""

from pathlib import Path

import pytest

import lockstep
from lockstep.client.inline import write_inline
from lockstep.client.leader import Leader
from lockstep.client.packing import pack
from lockstep.cluster.local.local import LocalCluster
from lockstep.protocol.policy import Policy

PROGRAM = Path(__file__).with_name("everything.py")
EXAMPLES = Path(__file__).parents[2] / "examples"


def contents(out):
    paths = [out / "results.jsonl", *out.glob("frames/*")]
    return {path.name: path.read_bytes() for path in paths}


@pytest.fixture(scope="module")
def leader(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("state"), 4, 3, virtual=True, slow={1: 3}) as local:
        yield Leader(local.access, 120)


@pytest.fixture(scope="module")
def packed():
    return pack(PROGRAM)


@pytest.fixture(scope="module")
def expected(tmp_path_factory):
    out = tmp_path_factory.mktemp("inline")
    assert len({result.line for result in write_inline(PROGRAM, out)}) == 6
    return contents(out)


@pytest.mark.parametrize(
    ("policy", "nodes"),
    [("auto", 2), ("auto", 4), ("static:2", 3), ("turns", 2), ("lend", 3), ("grants", 4)],
)
def test_any_policy_and_node_count(leader, packed, expected, tmp_path, policy, nodes):
    run = lockstep.Run(leader, f"{policy[:4]}-{nodes}")
    run.begin(packed, packed.spec(policy=Policy.parse(policy), nodes_min=nodes, nodes_max=nodes))
    run.fetch(tmp_path, follow=True)
    assert contents(tmp_path) == expected


def test_the_swarm_example(leader):
    results = list(lockstep.Cluster(leader).submit(EXAMPLES / "swarm.py", nodes_max=2))
    assert results == list(lockstep.run_inline(EXAMPLES / "swarm.py"))
    assert sum(results[-1]["walkers"]) == pytest.approx(40_000, rel=0.01)


def test_a_traceback_from_a_node_shows_the_users_own_file(leader, tmp_path):
    (tmp_path / "mine.py").write_text(
        "import lockstep\n"
        "simulate = lambda step: lockstep.task(lambda: 1 / 0)()\n"
        "program = lockstep.Program(simulate=simulate, analyse=id, partitions=1, steps=1)\n"
    )
    with pytest.raises(lockstep.RunFailed, match="in step 0, partition 0") as caught:
        lockstep.Cluster(leader).submit(tmp_path / "mine.py").wait()
    frames = [line for line in str(caught.value).splitlines() if line.startswith("  File")]
    assert frames == ['  File "mine.py", line 2, in <lambda>']
