"""Connections between nodes are reset. Lockstep's own cost no recovery, and MPI's cost one."""

import subprocess
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from tests.faults import sandbox
from tests.faults.lab import Lab, Shape
from tests.faults.scenario import Scenario
from tests.faults.trial import Trial
from tests.gang.programs import gang, values
from tests.waiting import eventually


def reset(trial, near, far, whose):
    """Returns how many connections between two hosts it has reset."""
    network, members = trial.lab.network, trial.record.plan.members
    ports = {port for each in members for port in (each.port, each.vault_port)}
    ours = " or ".join(f"{end} = :{port}" for port in ports for end in ("sport", "dport"))
    only = {"all": [], "Lockstep": [f"( {ours} )"], "MPI": [f"not ( {ours} )"]}[whose]
    command = ["ss", "-HKtn", "state", "established", "dst", network.address[far]]
    with network.on(near):
        return len(subprocess.check_output(command + only).splitlines())


def reset_connections(load, whose, folder):
    lab = Lab(folder, Scenario((), load=load, ledger="sqlite").shape)
    with Trial(lab, load, 0) as trial:
        trial.advance()
        resets, first = 0, trial.record.published
        while resets < 100 or trial.record.published < first + 3:
            near, far = (lab.host[node] for node in trial.random.sample(list(lab.nodes), 2))
            resets += reset(trial, near, far, whose)
            if not resets and trial.record.published > first + 10:
                return None
            trial.check()
            if resets >= 100 and trial.record.totals.recoveries:  # The test has failed by now.
                trial.advance()
                break
            time.sleep(0.1)
        return trial.finish().totals.recoveries


@pytest.mark.parametrize(
    ("load", "whose"), [("md", "all"), ("random", "all"), ("gang", "Lockstep")]
)
def test_resets_cost_no_recovery(load, whose, tmp_path):
    if not sandbox.available():
        pytest.skip("this needs user namespaces, ip and nft")
    if (recoveries := sandbox.call(reset_connections, load, whose, tmp_path)) is None:
        pytest.skip("this kernel does not let `ss` reset a connection")
    assert recoveries == 0


def test_resets_of_mpi_s_connections_stop_no_run_and_break_no_promise(tmp_path):
    if not sandbox.available():
        pytest.skip("this needs user namespaces, ip and nft")
    if (recoveries := sandbox.call(reset_connections, "gang", "all", tmp_path)) is None:
        pytest.skip("this kernel does not let `ss` reset a connection")
    assert recoveries >= 1


def lose_a_message(folder):
    """A short cut keeps a message in its sender's kernel, where the reset then destroys it."""
    lab = Lab(folder, Scenario((), load="gang", ledger="sqlite").shape)
    with Trial(lab, "gang", 0) as trial:
        trial.advance()
        near, far = (lab.host[node] for node in list(lab.nodes)[:2])
        with lab.network.cut([near], [far]):
            time.sleep(0.5)
            if not reset(trial, near, far, "MPI") + reset(trial, far, near, "MPI"):
                return None
        trial.advance()
        return trial.finish().totals.recoveries


def test_a_gang_recovers_when_its_mpi_loses_a_message(tmp_path):
    if not sandbox.available():
        pytest.skip("this needs user namespaces, ip and nft")
    if (recoveries := sandbox.call(lose_a_message, tmp_path)) is None:
        pytest.skip("this kernel does not let `ss` reset a connection")
    assert recoveries >= 1


def reset_only_the_sender(folder):
    code = """
    def main(rank):
        from mpi4py import MPI
        # So the message below stands for the last one of the barrier that ends a turn.
        sys.modules['lockstep.worker.gang.mpi.mpi_library'].drain = lambda library: None
        MPI.COMM_WORLD.Barrier(), MPI.COMM_WORLD.Barrier()
        for step in rank.steps():
            if rank.number == 0:
                if step.number == 1 and not (HERE / "cut").exists():
                    time.sleep(1)  # For the last acknowledgements.
                    (HERE / "ready").write_text(os.readlink("/proc/self/ns/net"))
                    while not (HERE / "cut").exists():
                        time.sleep(0.01)
                MPI.COMM_WORLD.send(step.number, 1)
                (HERE / f"sent {step.number}").touch()
            step.save("x", rank.number and MPI.COMM_WORLD.recv())
    """
    with Lab(folder, Shape("sqlite", nodes=2, cores=1)) as lab:
        run, ready = lab.cluster.submit(gang(folder, code, steps=2), nodes_min=2), folder / "ready"
        space = eventually(lambda: ready.exists() and ready.read_text())
        with lab.network.on("h0"):
            is_first = str(Path("/proc/thread-self/ns/net").readlink()) == space
        near, far = ("h0", "h1") if is_first else ("h1", "h0")
        trial = SimpleNamespace(lab=lab, record=run.status().record)
        with lab.network.cut([near], [far]):
            (folder / "cut").touch()
            eventually((folder / "sent 1").exists)
            if not reset(trial, near, far, "MPI"):
                return None
        eventually(lambda: run.status().record.published == 1)
        return values(run)


def test_a_gang_recovers_from_a_reset_that_reaches_only_a_sender_which_has_finished(tmp_path):
    if not sandbox.available():
        pytest.skip("this needs user namespaces, ip and nft")
    if (found := sandbox.call(reset_only_the_sender, tmp_path)) is None:
        pytest.skip("this kernel does not let `ss` reset a connection")
    assert found == [[0, 0], [0, 1]]
