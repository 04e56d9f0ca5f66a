"""Who is blamed for lost time, with amounts that do not depend on the machine."""

import pytest

from lockstep.controller.core.metrics.breakdown import Window, _Period
from lockstep.protocol.uses import Use


def amounts(**core_s):
    return tuple(core_s.get(use.name.lower(), 0.0) for use in Use)


def test_a_node_without_a_partition_is_not_blamed_on_what_delays_another():
    nodes = {"a": amounts(simulation=2, other_processes=3), "b": amounts(no_partition=5)}
    lost = Window([_Period(0, 1, steps=1, costs_s=(2, 0), nodes=nodes)]).lost
    assert lost[Use.OTHER_PROCESSES] == pytest.approx(3)
    assert lost[Use.SIMULATION] == pytest.approx(5)
