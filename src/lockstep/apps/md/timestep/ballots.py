"""Finds the highest vote of all tiles of all domains, while they work on a timestep's forces.

The first worker of a crew gathers its votes, and passes the highest along the `tree`.
"""

from lockstep.apps.kernels.kernel import inlined
from lockstep.apps.md.timestep import tree
from lockstep.apps.md.timestep.crew import SIZE, WORKER
from lockstep.apps.md.timestep.tile import (
    BALLOT,
    CAST,
    COUNTING,
    DECIDED,
    VOTE,
    Tile,
    have_raised,
    raise_flag,
)

_GATHERS, _RELAYS = 1, 2


@inlined
def cast(tile: Tile, stamp: int) -> None:
    worker, state = tile.standing[WORKER], tile.state
    tile.flags[worker, CAST + 1], state[BALLOT] = state[VOTE], stamp
    raise_flag(tile, CAST, stamp)
    state[COUNTING] = 0 if worker else _GATHERS


@inlined
def count(tile: Tile) -> bool:
    """As far as it can without waiting. Returns whether the links hold."""
    state, size = tile.state, tile.standing[SIZE]
    if state[COUNTING] == _GATHERS and have_raised(tile, (1 << size) - 1, CAST, state[BALLOT]):
        vote = state[VOTE]
        for other in range(size):
            vote = max(vote, tile.flags[other, CAST + 1])
        tile.votes.values[-1, 0], state[COUNTING] = vote, _RELAYS
        tree.begin(tile.votes)
    left = tree.advance(tile.votes) if state[COUNTING] == _RELAYS else 1
    if not left:
        tile.flags[0, DECIDED + 1], state[COUNTING] = int(tile.votes.values[-1, 0]), 0
        raise_flag(tile, DECIDED, state[BALLOT])
    return left != tree.CUT_OFF


@inlined
def is_decided(tile: Tile) -> bool:
    """The outcome then takes the place of this tile's vote."""
    if not have_raised(tile, 1, DECIDED, tile.state[BALLOT]):
        return False
    tile.state[VOTE] = tile.flags[0, DECIDED + 1]
    return True
