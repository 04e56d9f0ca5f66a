"""A restored ledger may learn of an older pause between a resume's look and its order."""

from types import SimpleNamespace

import pytest
from msgspec import structs

from lockstep.client.remote import Run
from lockstep.protocol.client import Resume, RunStatus
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import Phase
from tests.client.test_doubts_in_folders import RECORD


@pytest.mark.parametrize(("paused", "resumes"), [(1, 2), (3, 1)], ids=["older", "later"])
def test_a_resume_is_repeated_only_after_an_older_pause(paused, resumes):
    pausing = structs.replace(RECORD, stop_after=3, obeyed=RunOrders(resumed=2, paused=paused))
    records, asked = [RECORD, pausing], []

    def ask(request, *_, **__):
        asked.append(type(request))
        record = records.pop(0) if records else structs.replace(pausing, phase=Phase.PAUSED)
        return RunStatus(record, 0, 0, (0, 0), "", [])

    Run(SimpleNamespace(ask=ask), RECORD.id).resume()
    assert asked.count(Resume) == resumes
