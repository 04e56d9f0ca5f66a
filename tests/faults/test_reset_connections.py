"""Lockstep's connections between nodes are reset again and again, and the run never goes back."""

import subprocess
import time

import pytest

from tests.faults import sandbox
from tests.faults.lab import Lab
from tests.faults.scenario import Scenario
from tests.faults.trial import Trial


def reset_connections(load, folder):
    lab = Lab(folder, Scenario((), load=load, ledger="sqlite").shape)
    with Trial(lab, load, 0) as trial:
        trial.advance()
        resets, first = 0, trial.record.published
        members = trial.record.plan.members  # A gang's MPI has ports of its own.
        ports = {port for each in members for port in (each.port, each.vault_port)}
        ours = " or ".join(f"{end} = :{port}" for port in ports for end in ("sport", "dport"))
        while resets < 100 or trial.record.published < first + 3:
            near, far = (lab.host[node] for node in trial.random.sample(list(lab.nodes), 2))
            with lab.network.on(near):
                command = ["ss", "-HKtn", "state", "established", "dst", lab.network.address[far]]
                resets += len(subprocess.check_output([*command, f"( {ours} )"]).splitlines())
            if not resets and trial.record.published > first + 10:
                return None
            time.sleep(0.1)
        return trial.finish().totals.recoveries


@pytest.mark.parametrize("load", ["md", "gang", "random"])
def test_resets_cost_no_recovery(load, tmp_path):
    if not sandbox.available():
        pytest.skip("this needs user namespaces, ip and nft")
    if (recoveries := sandbox.call(reset_connections, load, tmp_path)) is None:
        pytest.skip("this kernel does not let `ss` reset a connection")
    assert recoveries == 0
