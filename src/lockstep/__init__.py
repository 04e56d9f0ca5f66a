"""Lockstep runs a simulation and its live analysis on the same cores, and keeps them in step."""

import importlib
from typing import TYPE_CHECKING, Any

__version__ = "0.7.0"

if TYPE_CHECKING:
    from lockstep.client.inline import run_inline as run_inline
    from lockstep.client.remote import Cluster as Cluster
    from lockstep.client.remote import Run as Run
    from lockstep.client.remote import connect as connect
    from lockstep.client.snapshots import Snapshot as Snapshot
    from lockstep.client.snapshots import kept_steps as kept_steps
    from lockstep.client.snapshots import read_snapshot as read_snapshot
    from lockstep.client.verify import verify as verify
    from lockstep.cluster.background import LocalRun as LocalRun
    from lockstep.cluster.background import run as run
    from lockstep.errors import LockstepError as LockstepError
    from lockstep.errors import ProgramError as ProgramError
    from lockstep.errors import RunFailed as RunFailed
    from lockstep.model.builder import Block as Block
    from lockstep.model.context import cores as cores
    from lockstep.model.context import empty as empty
    from lockstep.model.context import progress as progress
    from lockstep.model.context import sleep as sleep
    from lockstep.model.listing import input_names as input_names
    from lockstep.model.loading import earlier_identity as earlier_identity
    from lockstep.model.loading import earlier_release as earlier_release
    from lockstep.model.loading import input_file as input_file
    from lockstep.model.opened import noting_inputs as noting_inputs
    from lockstep.model.parallel import parallel_map as parallel_map
    from lockstep.model.parallel import show_progress as show_progress
    from lockstep.model.prepared import prepared_input as prepared_input
    from lockstep.model.program import Grid as Grid
    from lockstep.model.program import Program as Program
    from lockstep.model.program import ring as ring
    from lockstep.model.publishing import File as File
    from lockstep.model.settings import read_settings as read_settings
    from lockstep.model.step import AnalysisStep as AnalysisStep
    from lockstep.model.step import SimulationStep as SimulationStep
    from lockstep.model.step import Step as Step
    from lockstep.model.task import task as task
    from lockstep.protocol.result import RESULT_BYTES_MAX as RESULT_BYTES_MAX

# Names load on first use, so that agents, controllers and `--help` never import NumPy.
_MODULES = {
    "client.inline": ["run_inline"],
    "client.remote": ["Cluster", "Run", "connect"],
    "client.snapshots": ["Snapshot", "kept_steps", "read_snapshot"],
    "client.verify": ["verify"],
    "cluster.background": ["LocalRun", "run"],
    "errors": ["LockstepError", "ProgramError", "RunFailed"],
    "model.builder": ["Block"],
    "model.context": ["cores", "empty", "progress", "sleep"],
    "model.listing": ["input_names"],
    "model.loading": ["earlier_identity", "earlier_release", "input_file"],
    "model.opened": ["noting_inputs"],
    "model.parallel": ["parallel_map", "show_progress"],
    "model.prepared": ["prepared_input"],
    "model.program": ["Grid", "Program", "ring"],
    "model.publishing": ["File"],
    "model.settings": ["read_settings"],
    "model.step": ["AnalysisStep", "SimulationStep", "Step"],
    "model.task": ["task"],
    "protocol.result": ["RESULT_BYTES_MAX"],
}
_HOMES = {name: module for module, names in _MODULES.items() for name in names}


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module 'lockstep' has no attribute {name!r}")
    globals()[name] = getattr(importlib.import_module(f"lockstep.{_HOMES[name]}"), name)
    return globals()[name]


def __dir__() -> list[str]:
    return sorted(_HOMES)
