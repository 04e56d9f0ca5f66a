"""Nodes that share a machine share its memory and its disk."""

import re

import pytest

import lockstep
from lockstep.controller.core.membership.nodes import NodeState
from lockstep.controller.core.sharing import queue
from lockstep.linux.cpus import memory_bytes
from lockstep.protocol.control import Disk, Hello, Report
from lockstep.protocol.record import Member, Phase, RunRecord, RunSpec

PROGRAM = """
import lockstep
def simulate(step): step.save("x", 1)
def analyse(step): step.publish("n", step.number)
program = lockstep.Program(
    simulate=simulate, analyse=analyse, partitions=4, steps=1, snapshot_bytes={}
)
"""


def test_local_nodes_count_their_machine_s_memory_once(tmp_path):
    (tmp_path / "big.py").write_text(PROGRAM.format(10**15))
    with pytest.raises(lockstep.RunFailed, match="GB of memory") as refusal:
        lockstep.run(
            tmp_path / "big.py", out=tmp_path / "o", nodes=4, cores=1, virtual_cores=True
        ).wait()
    counted = float(re.findall(r"([\d.]+) GB", str(refusal.value))[-1]) * 1e9
    assert 0.7 * memory_bytes() < counted < memory_bytes()


def test_nodes_on_one_file_system_count_it_once():
    def refusal(volumes):
        hello = Hello(Member("", "", 0, "", 0, 0), "", 1, 10**12, 0, {})
        reports = (Report(0, 1.0, [], Disk(10**9, volume=each)) for each in volumes)
        return queue.refusal(run, [NodeState(hello, None, 0.0, each) for each in reports])

    spec = RunSpec(name="", bundle=b"", partitions=1, steps=1, snapshot_bytes=3 * 10**8)
    run = RunRecord(id="run", user="ada", submitted_at=0.0, spec=spec, phase=Phase.QUEUED)
    assert refusal("ab") == ""
    assert refusal("aa").endswith("the 2 nodes have 1.00 GB")
