"""The atoms as a script leaves them, for `lockstep export`.

A step measures and draws what its last `run` has left. Later commands may change that.
"""

import re
from collections.abc import Mapping
from typing import Any

from lockstep.apps.lammps.system import atoms, whole_state

PREFIX = "final "
"""Before the name of the block that one of these stands for."""
_NAMES = ("report", *atoms.EXPORTED, "per_atom", whole_state.BLOCK)
BLOCKS = tuple(PREFIX + name for name in _NAMES)

_HARMLESS = re.compile(
    r"write_\w+|print|variable|next|log|echo|info|timer|restart|(un)?(fix|compute|dump)|thermo\w*|"
    r"(fix|compute|dump|neigh|comm|min|kspace)_(modify|style)|neighbor|timestep|lattice|region|group"
)


def may_change(command: str) -> bool:
    """Whether the atoms, the box or the coefficients can differ after it."""
    return not _HARMLESS.fullmatch(command)


def renamed(blocks: Mapping[str, Any]) -> dict[str, Any]:
    return {PREFIX + name: blocks.get(name) for name in _NAMES}


def or_last_seen(piece: Mapping[str, Any]) -> Mapping[str, Any]:
    """The blocks to export."""
    return {name: piece[PREFIX + name] for name in _NAMES} if BLOCKS[0] in piece else piece
