"""Gives each run's processes their own folders on a shared cluster, and clears those away."""

import contextlib
import dataclasses
import os
import sys
import urllib.parse
from pathlib import Path

import msgspec
from msgspec import structs

from lockstep import locks
from lockstep.folders import resolved
from lockstep.linux import memory_folder
from lockstep.node.config import NodeConfig
from lockstep.node.core.effects import StartProgram
from lockstep.protocol.confinement import Confinement

_MEMORY_PREFIX = f"lockstep-run-{os.getuid()}-"
_ACCOUNTS_KEYS = (
    *("~/.ssh", "~/.config/lockstep", "~/.local/state/lockstep"),
    *("$XDG_CONFIG_HOME/lockstep", "$XDG_STATE_HOME/lockstep", "$LOCKSTEP_CLUSTER"),
)


def with_secrets_hidden(config: NodeConfig) -> NodeConfig:
    """For the node's start: later, following links to a shared folder could hang every run."""
    if config.allowance is None:
        return config
    own = [config.data, config.credential, config.checkpoints and config.checkpoints.path]
    of_account = (name for name in map(os.path.expandvars, _ACCOUNTS_KEYS) if name[:1] not in "$")
    names = (*config.allowance.hidden, *map(str, filter(None, own)), *of_account)
    hidden = tuple(str(resolved(name)) for name in names)
    return dataclasses.replace(config, allowance=structs.replace(config.allowance, hidden=hidden))


def wrapper(config: NodeConfig, start: StartProgram) -> list[str]:
    """The words before the fork server's command."""
    assert config.allowance is not None
    data = config.data.absolute()
    confinement = Confinement(
        config.allowance,
        program=str(Path(start.files.folder).absolute()),
        home=str(data / "homes" / f"user-{urllib.parse.quote(start.user, safe='')}"),
        scratch=str(data / "scratch" / start.run),
        memory=f"{memory_folder.root()}/{_MEMORY_PREFIX}{start.run}",
    )
    module = [sys.executable, "-P", "-m", "lockstep.worker.confine"]
    return [*module, msgspec.json.encode(confinement).decode()]


def sweep(config: NodeConfig) -> None:
    """Removes the folders of the runs that have no process on this host any more."""
    with contextlib.suppress(OSError):  # The vault reports a failing disk.
        locks.remove_unheld((config.data / "scratch").glob("*"))
    locks.remove_unheld(memory_folder.root().glob(f"{_MEMORY_PREFIX}*"))
