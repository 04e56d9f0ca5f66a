"""The nodes' data of a cluster on one machine, which outlasts the state folder with its keys.

STATE/nodes    a link to STATE.nodes
STATE.nodes/   each node's data folder, and the lock of whoever uses them
"""

import os
import shutil
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from lockstep import durable
from lockstep.cluster import daemon, revocations
from lockstep.errors import LockstepError
from lockstep.net.authority import Authority

_OURS = "/."  # It ends the text of a link that Lockstep has made, and of hardly any other.


def link(state: Path) -> None:
    """For whoever has claimed the state folder. Releases before 0.5.0 kept the data inside it."""
    inside, beside = _places(state)
    if inside.is_symlink():
        if not (target := _own_target(inside)):
            if not inside.is_dir():
                raise LockstepError(
                    f"{inside} is a link to {inside.readlink()}, which is not a folder: bring "
                    "back the nodes' data there, or delete the link to start without it"
                )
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
    inside.symlink_to(f"{beside}{_OURS}")
    for folder in (beside.parent, state):
        durable.sync(folder)


def hold(data: Path) -> AbstractContextManager[None]:
    """The state folder's lock does not cover the data: that folder may be moved, or copied."""
    data.mkdir(parents=True, exist_ok=True)
    return daemon.hold(
        data,
        f"a cluster still runs on {data.resolve()}, and its state folder is elsewhere or gone: "
        f"stop it with `--state` naming that folder, or end the process that {data / 'lock'} names",
    )


def erase(state: Path, warn: Callable[[str], None]) -> None:
    """Deletes the runs and the ledger of a cluster that has stopped."""
    if (data := _own_data(state, warn)) and data.is_dir():
        with hold(data):
            for folder in filter(_is_a_nodes, data.glob("node-*/")):
                if (state / "authority").is_dir():
                    Authority(state / "authority").revoke(revocations.stored(folder))
                shutil.rmtree(folder)
            (data / "lock").unlink()
    for path in state.glob("ledger.sqlite*"):
        path.unlink()


def _own_data(state: Path, warn: Callable[[str], None]) -> Path | None:
    """A state folder that was moved away has no say over the data that it has left behind."""
    inside, beside = _places(state)
    if target := _own_target(inside):
        if target != beside and not beside.exists() and target.exists():
            warn(f"The runs in {target} are not erased, as {state} was moved or copied from there.")
        return beside
    if not inside.exists():
        return beside
    return inside if (state / "ledger.sqlite").exists() else None


def _is_a_nodes(folder: Path) -> bool:
    """A node that has never run has only the list of revoked credentials."""
    names = {each.name for each in folder.iterdir()}
    return names >= {"records", "runs"} or all(name.startswith("revoked") for name in names)


def _places(state: Path) -> tuple[Path, Path]:
    return state / "nodes", Path(f"{state.resolve()}.nodes")


def _own_target(link: Path) -> Path | None:
    text = os.readlink(link) if link.is_symlink() else ""  # noqa: PTH115 (a Path drops the dot)
    return Path(text) if text.endswith(f".nodes{_OURS}") else None


def _can_be_moved(folder: Path) -> bool:
    return os.access(folder.parent, os.W_OK) and not folder.is_mount()
