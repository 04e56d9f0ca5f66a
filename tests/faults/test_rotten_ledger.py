"""A bit rots in the ledger of a cluster that is off."""

import sqlite3
from contextlib import closing

import pytest

from tests.faults.lab import Lab, Shape
from tests.faults.test_saved_steps import hold
from tests.faults.trial import Trial

pytestmark = pytest.mark.sandboxed


def test_a_record_that_claims_later_steps_is_not_believed(tmp_path):
    with Trial(Lab(tmp_path, Shape("sqlite", nodes=2)), "gated", policy="lend") as trial:
        lab, step = trial.lab, hold(trial) - 1
        right, rotten = (b"\xa9published" + bytes([each]) for each in (step, step ^ 64))
        with lab.down(*lab.controllers, *lab.members):
            trial.ledger.witnesses = [lab.disk(node) for node in lab.nodes]
            with closing(sqlite3.connect(file := lab.disk("m0") / "ledger.sqlite")) as database:
                database.execute("VACUUM")  # Leaves one copy of the record, in the file itself.
            assert right in file.read_bytes()
            file.write_bytes(file.read_bytes().replace(right, rotten))
            trial.ledger.rotten = True
        trial.release("simulation")
        trial.settle()
        trial.finish()
