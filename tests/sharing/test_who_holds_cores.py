"""A status blames only a run that holds cores."""

from types import SimpleNamespace as Stub

from lockstep.controller.core.diagnosis import delays
from lockstep.protocol.control import LongTask, Side


def test_a_suspended_run_is_not_named_in_place_of_the_one_that_has_its_turn():
    suspended = LongTask("old", Side.SIMULATION, "hang", 0, 0, 900, None, 0)
    running = LongTask("new", Side.SIMULATION, "hang", 0, 0, 40, None, 1)
    nodes = {"n1": Stub(cores=1, report=Stub(long_tasks=[suspended, running]))}
    accounts = Stub(meters={"n1": Stub(gauges=[Stub(ready=1)])}, splits={})
    assert "run new holds 1 of 1 core" in delays.held_cores(Stub(id="own"), accounts, nodes)
