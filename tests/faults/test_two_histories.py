"""An operator gives up on machines that were not gone. When they return, the run stops."""

import contextlib

import pytest

from lockstep.client import access
from lockstep.cluster import admin
from lockstep.durable import replace_file
from lockstep.errors import LockstepError
from lockstep.protocol.record import Phase
from tests.cluster import rig
from tests.faults import disks, loads
from tests.faults.lab import Lab, Shape
from tests.waiting import eventually

pytestmark = pytest.mark.sandboxed


def when(run, condition):
    """Returns the first status that meets it."""

    def look():
        with contextlib.suppress(LockstepError):
            return condition(status := run.status()) and status

    return eventually(look, 120)


def hold(lab, run, gate, step):
    """Stops the analysis before a step, so that no result is half stored.

    A result that a disk has without its carried state may have been seen, and stops the run sooner.
    """
    replace_file(gate, str(step).encode())
    record = when(run, lambda status: status.record.published == step - 1).record
    for disk in map(lab.disk, record.plan.holders):
        eventually(lambda disk=disk: disks.published(disk, run.id) == step - 1, 120)
    return record


@pytest.mark.parametrize("forgotten", [0, 2])  # Results that all nodes know, and the backup lacks.
def test_a_run_stops_at_a_fork_and_its_folders_fail_until_it_is_resumed(tmp_path, forgotten):
    with Lab(tmp_path, Shape("sqlite")) as lab, contextlib.ExitStack() as stale_off:
        program = loads.write("gated", tmp_path / "program", 1.0)
        (gate := program.with_name("analysis")).write_text("2")
        run = lab.cluster.submit(program, policy="lend", nodes_min=4)
        hold(lab, run, gate, 2)
        lab.back_up("m0")
        layout = hold(lab, run, gate, 2 + forgotten).plan.layouts[-1]
        stale = [node for node, partner in layout.partner_of.items() if node > partner]
        current = sorted(set(lab.nodes) - set(stale))
        stale_off.enter_context(lab.down(*stale))
        gate.unlink()
        fork = run.status().record.published + 5  # No earlier step can differ.
        when(run, lambda status: status.record.published > fork)
        seen = next(run.results(fork))

        with lab.down(*current):
            with lab.down(*lab.controllers, *lab.members):
                lab.replace_disk("m0", old=True)
                stale_off.close()
            when(run, lambda status: "--give-up" in status.reason)
            for node in current:
                assert admin.give_up(access.find(lab.access), node)
            assert next(run.results(fork)) != seen

        error = when(run, lambda status: status.record.phase is Phase.FAILED).record.error
        assert error.startswith("the run has two histories"), error
        fetch = ("fetch", run.id, out := tmp_path / "out", "--cluster", lab.access)
        rig.lockstep(*fetch, check=False)
        verdict = rig.lockstep("verify", out, check=False)
        assert verdict.returncode == 1 and "two histories" in verdict.stdout + verdict.stderr

        for node in current:
            admin.drain(access.find(lab.access), node, draining=False)
        stopped_at = run.status().record.published
        run.resume()
        when(run, lambda status: status.record.published > stopped_at + 4)
        run.pause()
        rig.lockstep(*fetch)
        rig.lockstep("verify", out)
