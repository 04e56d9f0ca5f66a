"""One standby, whose reads of the ledger the test answers."""

import itertools

from lockstep.controller.core.consensus.election import LEASE_S, MARGIN_S, Election
from lockstep.controller.core.effects import Read, Swap


def campaigns_at(blind_s):
    """When it first tries to lead. Every read shows the same lease, but some fail."""
    out, tokens = [], map(str, itertools.count())
    Election("first", tokens.__next__, out).tick(0)
    out.pop().then({}, 0)
    keys = out.pop().put
    standby = Election("standby", tokens.__next__, out)
    for now in (tick / 20 for tick in range(400)):
        standby.tick(now)
        while out:
            effect = out.pop()
            if isinstance(effect, Swap):
                return now
            assert isinstance(effect, Read)
            effect.then(None if 0 < now < blind_s else keys, now)
    raise AssertionError("it never tried to lead")


def test_a_lease_that_a_backup_may_have_put_back_is_waited_for_again():
    assert campaigns_at(blind_s=10) >= 10 + LEASE_S + MARGIN_S - 0.001


def test_an_election_within_the_ledger_does_not_delay_a_failover():
    assert campaigns_at(blind_s=1.5) < LEASE_S + MARGIN_S + 0.3
