"""Brings a domain's copies of other domains' atoms up to date, after timesteps without exchanges.

A domain with a deep `Layout` repeats its neighbours' terms in a *shell* around its box. In each
round that it does *alone*, the outermost atoms that were still right go wrong. When only those are
left that its own terms need, it exchanges again, and owners add their atoms' motion to the message.
"""

from lockstep.apps.kernels.kernel import In1, In2, Kernel, Out2, Reals, also_compiled
from lockstep.apps.md.forces import FORCES
from lockstep.apps.md.timestep import anchors
from lockstep.apps.md.timestep.crew import Out3
from lockstep.apps.md.timestep.layout import ANCHOR, VELOCITY
from lockstep.apps.md.timestep.tile import (
    BEGIN,
    END,
    GHOST_VIEWS,
    RECEIPTS,
    TARGET,
    VIEWS,
    Tile,
    TileIn,
)

_IS_OWNED, _POSITION, _VELOCITY, WIDTH = FORCES, *range(FORCES + 1, FORCES + 8, 3)
"""The columns of such a message, after those of the totals."""


@Kernel
def offer(tile: TileIn, sides: Out3, owned: In1, outbox: Out2) -> None:
    """Before the round. A periodic axis has the way from the anchor, since images differ."""
    atoms, periods = _atoms(tile, sides), tile.periods[1]
    for view in tile.views[tile.state[GHOST_VIEWS] : tile.state[VIEWS]]:
        for to, i in enumerate(tile.sent[view[BEGIN] : view[END]], view[TARGET]):
            outbox[to, _IS_OWNED] = is_owned = anchors.is_in(owned, anchors.old(atoms, i))
            for axis in range(3):
                x = atoms[i, axis] - atoms[i, ANCHOR + axis] if periods[axis] else atoms[i, axis]
                outbox[to, _POSITION + axis] = x if is_owned else 0.0
                outbox[to, _VELOCITY + axis] = atoms[i, VELOCITY + axis] if is_owned else 0.0


@Kernel
def adopt(tile: TileIn, sides: Out3, inbox: In2) -> None:
    """After it. The next move writes the points."""
    atoms, periods = _atoms(tile, sides), tile.periods[1]
    for at in range(tile.state[RECEIPTS]):
        entry, i = tile.receipts[at, 0], tile.receipts[at, 1] - tile.rows[0]
        for axis in range(3 * (inbox[entry, _IS_OWNED] > 0)):
            x = inbox[entry, _POSITION + axis]
            atoms[i, axis] = x + atoms[i, ANCHOR + axis] if periods[axis] else x
            atoms[i, VELOCITY + axis] = inbox[entry, _VELOCITY + axis]


@also_compiled
def _atoms(tile: Tile, sides: Reals) -> Reals:
    return sides[tile.rows[3], tile.rows[2] :]
