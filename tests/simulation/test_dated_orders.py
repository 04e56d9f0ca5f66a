"""The register of orders as 0.9.1 stored it, with ballots that were dates."""

import msgspec
import pytest

from lockstep.controller.core.membership.admin import SETTINGS_KEY
from lockstep.protocol import client
from lockstep.protocol.orders import OrderRegister
from lockstep.protocol.record import Phase
from tests.simulation.ordering import call
from tests.simulation.stories import RUN, Story
from tests.simulation.test_backups import restore, status_of
from tests.simulation.test_orders import draining
from tests.simulation.test_orders_apart import leave_on

DATE = 1_800_000_000


def stored(serial, is_apart=False):
    """A cancel that no later leader knew of, a resume, a drain, a give-up and a provisional one."""
    cancel, resume = (DATE - 9) << 32 | 1, DATE << 32 | 1
    stances = {"first": [cancel, False, True, is_apart], "second": [resume, False, False, False]}
    return {
        "format": 4,
        "revision": 90,
        "forgotten": [],
        "provisional": {"node-3": [1, [DATE, 4, 0, False]]},
        "draining": [],
        "runs": {serial: [resume, 0, 0, cancel, 0, {}, stances]},
        "drains": {
            "node-1": [DATE, 2, 1, False],
            "node-2": [DATE, 3, 2, True],
            "node-3": [DATE, 4, 0, False],
        },
        "revoked": ["0A"],
        "voters": [DATE << 32 | 5, [[f"node-{number}" for number in range(5)]]],
        "ballot": [DATE, "second"],
        "has_struck_off": is_apart,
    }


@pytest.mark.parametrize("is_apart", [False, True])
def test_a_ledger_s_orders_hold_as_they_did_until_later_ones(is_apart):
    story = Story(nodes=5, nodes_min=6)
    story.wait(10)
    story.owners[RUN].holds, old = 1, stored(story.record.serial, is_apart)
    backup = story.ledger.keys | {SETTINGS_KEY: msgspec.msgpack.encode(old)}
    for is_undone in (False, True):
        restore(story, dict(backup))
        story.wait(10)
        status = call(story, client.Survey())
        assert (status.revoked, status.disputed) == (["0A"], [])
        assert draining(story) == {"node-2", "node-3"} | (set() if is_undone else {"node-1"})
        is_halted = is_apart and not is_undone
        assert status_of(story).record.phase is (Phase.FAILED if is_halted else Phase.QUEUED)
        assert call(story, client.Drain("node-1", draining=False))
        assert call(story, client.Resume(RUN)).record


def test_so_do_those_that_only_a_node_s_disk_has():
    story = Story(nodes=5, nodes_min=6)
    story.wait(10)
    assert call(story, client.Drain("node-2", draining=False))
    old = msgspec.msgpack.encode(stored(("another run", 1)))

    def with_old_disk(host, message):
        if host is story.hosts[4] and hasattr(message, "orders"):
            orders = msgspec.msgpack.decode(old, type=OrderRegister)
            return msgspec.structs.replace(message, orders=orders)
        return message

    story.on_upstream = with_old_disk
    leave_on(story, story.hosts[:4])
    story.wait(1)
    leave_on(story, story.hosts)
    story.wait(10)
    assert draining(story) == {"node-1"} and not call(story, client.Survey()).disputed
