"""A run records the types of processor that have worked for it."""

import json
import platform

from lockstep.controller.core.metrics.totals import Accounts
from lockstep.linux.cpus import processor_type
from lockstep.protocol.control import Counters, Gauge, Meter
from lockstep.protocol.record import Totals
from tests.client.test_run_command import SMALL


def test_the_summary_names_this_machines_processor(cli, run_file, tmp_path):
    summary = json.loads(cli("run", run_file(2), *SMALL, "--out", tmp_path / "out", "--json"))
    assert summary["processors"] == [processor_type()]
    assert platform.machine() in processor_type() and not processor_type().startswith("unknown")


def test_each_type_is_named_once_and_outlasts_a_resume():
    accounts = Accounts(Totals(processors=("old",)), 0.0)
    accounts.reset()
    for node, processor in enumerate(["new", "new", "", "another"]):
        meter = Meter("run", 1, True, 0, (Gauge(), Gauge()), Counters(), 0, None, 0, processor)
        accounts.metered(f"n{node}", meter, 4, 0.0)
    assert accounts.totals(0.0).processors == ("another", "new", "old")
