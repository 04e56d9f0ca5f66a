"""Before a stop, the operator's command waits for every run that can still come to rest."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from lockstep.cluster import admin
from lockstep.protocol.client import ClusterStatus


@pytest.mark.parametrize(
    ("reason", "restless"),
    [
        ("waiting for cores: run b holds 2 of 2 cores on n1, and its task runs", []),
        ("waiting for its turn: ada's other runs fill that user's fair share", []),
        ("waiting for memory: it needs 9.0 GB beside the other runs", []),
        ("waiting for a place: 8 runs share the 2 nodes", []),
        ("waiting for n2 (machine m2), which has gone silent", []),
        ("waiting for a second machine: only m1 is up, and a step is saved on two", ["a"]),
        ("waiting for n2, since one machine may not go on without the others", ["a"]),
    ],
)
def test_a_stop_gives_up_early_only_on_a_run_that_needs_a_machine(monkeypatch, reason, restless):
    def status(at_rest):
        record = SimpleNamespace(id="a", at_rest=at_rest)
        run = SimpleNamespace(record=record, reason=reason, unsettled="")
        return Mock(ClusterStatus, runs=[run])

    leader = Mock(call=Mock(side_effect=[status(False), status(True)]))
    monkeypatch.setattr(admin, "Leader", lambda *_: leader)
    assert admin.suspend(Mock()) == restless
