"""Follows when LAMMPS would rebuild its neighbour lists, and so on which side it has each atom.

`fix deform` stretches LAMMPS's atoms and not their images across a periodic face, so a compute
that looks at neighbours depends on that. It needs all positions at every timestep.
"""

import math
from collections.abc import Mapping
from typing import Any

import numpy as np

import lockstep
from lockstep.apps.atoms import box, snapshot
from lockstep.apps.atoms.snapshot import System
from lockstep.apps.lammps.spread.per_atom import Blocks
from lockstep.apps.lammps.spread.plan import PlannedRun, Rebuilds
from lockstep.apps.md.config.conditions import Stretch
from lockstep.apps.md.timestep.peers import Peers

HELD = "last rebuild"
"""A block of partition 0, as of the timestep before the step's last."""

Held = tuple[int, Any, Any, Any]
"""The timestep of a rebuild, the box's lengths, and positions and images in the order of ids."""

_BLOCKS = (snapshot.IDS, snapshot.POSITIONS, snapshot.IMAGES)


def declare(
    step: lockstep.Step | Peers,
    system: System,
    run: PlannedRun,
    timestep: int,
    piece: Blocks,
    held: Any,
) -> Any:
    """The last rebuild up to a timestep of the script, from that up to the one before."""
    pieces = step.gather([piece[name] for name in _BLOCKS])
    if step.partition != 0:
        return None
    assert run.rebuilds is not None
    rules = run.rebuilds, run.stage["deform"], run.dt, run.first
    return _follow(held, pieces, piece[snapshot.BOX], system, timestep, *rules)


@lockstep.task
def _follow(
    held: Held | None,
    pieces: list[list[Any]],
    block: Any,
    system: System,
    timestep: int,
    rules: Rebuilds,
    stretches: Mapping[str, Any],
    dt: float,
    first: int,
) -> Held:
    """As `Neighbor::decide`, which comes before the timestep's stretching."""
    is_forced = timestep == first or any(timestep % every == 0 for every in rules.forced)
    if held and not is_forced:
        ago = timestep - held[0]
        if ago < rules.delay or ago % rules.every:
            return held
    ids, positions, images = map(np.concatenate, zip(*pieces, strict=True))
    order, frame = np.argsort(ids, kind="stable"), box.Box.read(block, system).frame(system)
    shares = before_stretching(stretches, timestep - first, dt, frame.lengths)
    centre, lengths = np.add(frame.origin, np.divide(frame.lengths, 2)), shares * frame.lengths
    positions, images = centre + (positions[order] - centre) * shares, images[order]
    if held and rules.checks and not is_forced:
        _, old_lengths, old_positions, old_images = held
        moves = positions + (images - old_images) * lengths - old_positions
        room = max(0.0, rules.skin - math.dist(lengths, old_lengths)) / 2
        if np.einsum("ij,ij->i", moves, moves).max() <= room * room:
            return held
    return timestep, lengths, positions, images


def before_stretching(stretches: Mapping[str, Any], done: int, dt: float, lengths: Any) -> Any:
    """For each axis, the share of its length that it had a timestep ago."""
    shares = np.ones(3)
    for axis, keys in stretches.items() if done else ():
        stretch, at = Stretch(**keys), "xyz".index(axis)
        first = lengths[at] - (stretch.velocity or 0) * done * dt  # The others are proportional.
        was, now = (stretch.length_after(first, each, done, dt) for each in (done - 1, done))
        shares[at] = was / now
    return shares
