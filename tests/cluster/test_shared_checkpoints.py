"""A cluster with a shared folder writes checkpoints by itself, which outlast the loss of a pair."""

import json
import shlex
import shutil
from pathlib import Path
from types import SimpleNamespace

import psutil
import pytest

import lockstep as api
from lockstep.client import access
from lockstep.client.checkpoint import Checkpoint, saved_in
from lockstep.client.leader import Leader
from lockstep.cluster import daemon
from lockstep.net.checkpoint_files import DRAFT, step_name
from lockstep.protocol.client import Inspect
from tests.cluster.rig import free_ports, lockstep
from tests.processes import kill
from tests.waiting import eventually

HEAD = """
import time
import lockstep

def advance(value, partition):
    time.sleep(0.02)
    return (value * 31 + partition + 1) % 1_000_003

def analyse(step):
    step.publish("sum", step.reduce(lockstep.task(lambda a, b: a + b), step.snapshot("x")))
"""

TASKS = """
def simulate(step):
    step.save("x", lockstep.task(advance)(step.previous("x"), step.partition))

program = lockstep.Program(
    start=lambda step: step.save("x", 0), simulate=simulate, analyse=analyse,
    partitions=4, steps=10**6,
)
"""

GANG = """
def main(rank):
    value = rank.restored.get("x", 0)
    for step in rank.steps():
        step.save("x", value := advance(value, rank.number))

program = lockstep.Program(
    simulate=lockstep.Gang(main, mpi=False), analyse=analyse, partitions=4, steps=10**6
)
"""


@pytest.fixture(scope="module")
def lab(tmp_path_factory, etcd_program):
    folder = tmp_path_factory.mktemp("lab")
    (shared := folder / "shared folder").mkdir()
    (file := folder / "lab.toml").write_text(
        f'hosts = {[*"habcd"]}\ncontrol = ["h"]\ndata = "{folder}/data"\nport = {free_ports(50)}\n'
        f'etcd = "{etcd_program}"\nstand_in = true\nvirtual_cores = true\ncores = 1\n'
        f'checkpoints = "{shared}"\ncheckpoint_minutes = 0.01\n'
        + "".join(f'[host.{name}]\naddress = "127.0.0.1"\n' for name in "abcdh")
        + "node = false\n"
    )
    lockstep("cluster", "prepare", file)

    def host(verb, names):
        for name in names:
            lockstep("cluster", "host", verb, folder / f"lab.state/hosts/{name}.json")

    def submit(text):
        (folder / "sums.py").write_text(HEAD + text)
        return api.connect().submit(folder / "sums.py", nodes_min=4)

    with pytest.MonkeyPatch.context() as patch:
        patch.setenv(access.VARIABLE, str(folder / "lab.state/access.pem"))
        try:
            host("start", "habcd")
            yield SimpleNamespace(data=folder / "data", shared=shared, host=host, submit=submit)
        finally:
            for name in "abcdh":
                daemon.stop(folder / "data" / name)


def sums():
    values = [0] * 4
    while True:
        values = [(value * 31 + at + 1) % 1_000_003 for at, value in enumerate(values)]
        yield sum(values)


def lose_at_once(folders):
    """If one holder went first, the run could copy its pieces again before the other goes."""
    kill([psutil.Process(daemon.holder(folder)) for folder in folders])


def next_checkpoint(run):
    last = run.status().record.checkpoints.latest
    return eventually(lambda: run.status().record.checkpoints.latest, 300, lambda now: now != last)


@pytest.mark.parametrize("program", [TASKS, GANG], ids=["tasks", "gang"])
def test_one_command_goes_on_after_both_holders_of_a_piece_are_lost(lab, program):
    run = lab.submit(program)
    for _ in range(3):
        next_checkpoint(run)
    pair = Leader(access.find()).ask(Inspect(run.id)).record.plan.layouts[-1].holders(0)
    lose_at_once(lab.data / name for name in pair)
    try:
        reason = eventually(lambda: run.status().reason, 120, lambda now: "submit --from" in now)
        # The last two, the last sound one, and one that was about to be removed.
        assert len(saved_in(lab.shared / run.id)) <= 4
        command = shlex.split(reason.split("`")[-2])
        heir = api.connect().run(json.loads(lockstep(*command[1:], "--json").stdout)["id"])
        first = Checkpoint.find(Path(command[-1])).head.origin.step + 1
        expected = dict(zip(range(first + 5), sums(), strict=False))
        for step, result in zip(range(first, first + 5), heir, strict=False):
            assert result == {"step": step, "sum": expected[step]}
        Checkpoint.find(Path(next_checkpoint(heir)))
        heir.cancel()
    finally:
        lab.host("start", pair)
    run.cancel()


def test_a_run_goes_on_without_its_shared_folder_and_says_so(lab):
    shutil.move(lab.shared, away := lab.shared.with_name("unmounted"))
    run = lab.submit(TASKS)
    status = eventually(run.status, 300, lambda now: "no recent checkpoint" in now.reason)
    assert "No such file" in status.reason and not lab.shared.exists()
    shutil.move(away, lab.shared)
    path = Path(next_checkpoint(run))
    assert "checkpoint" not in run.cancel().reason
    Checkpoint.find(path.parent).check()


def test_checkpoints_that_fail_leave_no_drafts(lab):
    run = lab.submit(TASKS)
    next_checkpoint(run)
    first, folder = run.cancel().record.published + 1, lab.shared / run.id
    for step in range(first, first + 3000):
        (folder / step_name(step)).symlink_to("nowhere")  # No draft can take that name.
    run.resume()
    tries = set()

    def failed_tries():
        state = run.status().record.checkpoints
        tries.update([state.began_s] if state.trouble else [])
        return len(tries)

    eventually(lambda: failed_tries() >= 3, 300)
    run.cancel()
    eventually(lambda: list(folder.glob(f"{DRAFT}*")), holds=lambda drafts: not drafts)


def test_a_run_that_was_put_back_does_not_offer_a_checkpoint_of_its_abandoned_steps(lab):
    run = lab.submit(TASKS)
    folder = Path(next_checkpoint(run)).parent
    run.pause()
    abandoned = shutil.copytree(saved_in(folder)[0], folder / step_name(900_000))
    run.resume()
    for _ in range(2):
        next_checkpoint(run)
    run.cancel()
    assert abandoned not in saved_in(folder)
    assert len(list(folder.glob("superseded-*"))) == 1


def test_a_checkpoint_that_a_user_has_written_there_stays(lab):
    run = lab.submit(TASKS)
    next_checkpoint(run)
    own = run.checkpoint(lab.shared / run.id, pause=False)
    for _ in range(5):
        next_checkpoint(run)
    run.cancel()
    Checkpoint.find(own).check()
    assert len(saved_in(lab.shared / run.id)) <= 5
