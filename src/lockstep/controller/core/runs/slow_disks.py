"""Finds the disks that hold their runs up, although others write the same copies with ease.

Whatever a node stores, one of its mates stores too. So a disk that is far busier than all of its
mates' together is slow, whatever the programs write, and disks that are all slow accuse nobody.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from lockstep.controller.core.membership.health import Symptom
from lockstep.controller.core.membership.nodes import Membership
from lockstep.protocol.control import REPORT_EVERY_S, Meter
from lockstep.protocol.record import RunRecord
from lockstep.protocol.uses import Use

LOOK_EVERY_S = REPORT_EVERY_S
_SATURATED = 0.8
_BUSIER = 3
_HELD_UP = 0.25  # Of a run's time on some node.
_SLOW = Symptom("its disk is far slower than its partners'", LOOK_EVERY_S, 300.0, is_grave=True)


def look(records: Sequence[RunRecord], membership: Membership) -> None:
    """`records` are those of the running runs."""
    up = membership.up
    busy = {name: node.report.disk.write_busy for name, node in up.items()}
    suspects = {name for name in up if busy[name] >= _SATURATED} - membership.aside.keys()
    mates, waits = defaultdict[str, set[str]](set), set[str]()
    for record in records if suspects else ():
        for pair in _pairs(record):
            for name in suspects.intersection(pair) if up.keys() >= {*pair} else ():
                mates[name].update(pair)
                meters = (m for each in pair for m in up[each].report.meters if m.run == record.id)
                if any(map(_is_held_up, meters)):
                    waits.add(name)
    for name in sorted(waits):
        if busy[name] >= _BUSIER * sum(busy[mate] for mate in sorted(mates[name] - {name})):
            membership.charge(name, _SLOW)


def _pairs(record: RunRecord) -> Iterator[tuple[str, ...]]:
    """The nodes that are sent the same copies."""
    for layout in record.plan.layouts:
        yield from layout.partner_of.items()
    if len(record.keepers) > 1:
        yield record.keepers
    yield from record.plan.homes.pairs


def _is_held_up(meter: Meter) -> bool:
    core_s = meter.spent.core_s if meter.spent else ()
    return sum(core_s[Use.WAIT_DISK : Use.WAIT_COPY + 1]) > _HELD_UP * abs(sum(core_s))
