"""The nodes' data of a cluster on one machine, which outlasts the state folder with its keys.

STATE/nodes    a link to STATE.nodes
STATE.nodes/   each node's data folder
"""

import os
from pathlib import Path

from lockstep import durable
from lockstep.cluster import daemon
from lockstep.errors import LockstepError


def link(state: Path) -> None:
    """For whoever has claimed the state folder. Releases before 0.5.0 kept the data inside it."""
    inside, beside = _places(state)
    if inside.is_symlink():
        if not _is_beside_a_state_folder(target := inside.readlink()):
            return  # The operator keeps the data elsewhere.
        if target != beside and not beside.exists():
            raise LockstepError(
                f"the runs of the cluster in {state} were in {target}: move that folder to "
                f"{beside}, or delete the link {inside} to start without them"
            )
        inside.unlink()
    elif not (_can_be_moved(state.resolve()) and _can_be_moved(inside)):
        return
    elif inside.exists():
        if beside.exists():
            raise LockstepError(f"both {inside} and {beside} hold runs: move one of them away")
        inside.rename(beside)
    daemon.make_private(beside)
    inside.symlink_to(beside)
    for folder in (beside.parent, state):
        durable.sync(folder)


def folders(state: Path) -> list[Path]:
    """A state folder that was moved away has no say over the data that it has left behind."""
    inside, beside = _places(state)
    is_linked = inside.is_symlink() and _is_beside_a_state_folder(inside.readlink())
    if is_linked or not inside.exists():
        return list(beside.glob("node-*/"))
    return list(inside.glob("node-*/")) if (state / "ledger.sqlite").exists() else []


def _places(state: Path) -> tuple[Path, Path]:
    return state / "nodes", Path(f"{state.resolve()}.nodes")


def _is_beside_a_state_folder(target: Path) -> bool:
    return target.suffix == ".nodes"


def _can_be_moved(folder: Path) -> bool:
    return os.access(folder.parent, os.W_OK) and not folder.is_mount()
