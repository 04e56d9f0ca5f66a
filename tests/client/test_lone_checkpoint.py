from types import SimpleNamespace
from unittest.mock import Mock

from lockstep.client import checkpoint
from lockstep.client.remote import Run
from lockstep.protocol.orders import RunOrders
from lockstep.protocol.record import Phase


def test_a_step_that_waits_for_a_second_machine_does_not_hold_up_a_checkpoint(
    tmp_path, monkeypatch, caplog
):
    """A recovery has adopted step 8, which no resume on one machine can publish."""
    record = SimpleNamespace(phase=Phase.PAUSED, published=7, saved=7, reach=8, degraded=True)
    record.first_result, record.obeyed = 0, RunOrders()
    resume = Mock(side_effect=[None])  # A second machine may have come, so it tries once.
    run = Run(Mock(ask=resume), "lone")
    run.fetch, run._until, run._halt = Mock(), Mock(), Mock(return_value=record)
    run.status = Mock(return_value=SimpleNamespace(record=record))
    monkeypatch.setattr(checkpoint, "write", write := Mock())
    run.checkpoint(tmp_path)
    assert write.call_args.args[1] is record and "step 8 waits for a second machine" in caplog.text
