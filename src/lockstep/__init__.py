"""Lockstep runs a simulation and its live analysis on the same cores, and keeps them in step."""

import datetime  # noqa: F401 (msgspec crashes later if Ctrl-C meets its own import of this)
import importlib
from typing import TYPE_CHECKING, Any

__version__ = "0.10.0"

if TYPE_CHECKING:
    from lockstep.bundle.findings import computed_once as computed_once
    from lockstep.bundle.findings import sent_along as sent_along
    from lockstep.bundle.listing import input_names as input_names
    from lockstep.bundle.listing import program_folder as program_folder
    from lockstep.bundle.listing import unzipped_bundle as unzipped_bundle
    from lockstep.bundle.loading import earlier_identity as earlier_identity
    from lockstep.bundle.loading import earlier_inputs as earlier_inputs
    from lockstep.bundle.loading import earlier_release as earlier_release
    from lockstep.bundle.loading import earlier_steps as earlier_steps
    from lockstep.bundle.loading import input_file as input_file
    from lockstep.bundle.opened import noting_inputs as noting_inputs
    from lockstep.bundle.parameters import parameter as parameter
    from lockstep.bundle.prepared import prepared_input as prepared_input
    from lockstep.client.inline import run_inline as run_inline
    from lockstep.client.rank_count import rank_count as rank_count
    from lockstep.client.remote import Cluster as Cluster
    from lockstep.client.remote import Run as Run
    from lockstep.client.remote import connect as connect
    from lockstep.client.verifying import verify as verify
    from lockstep.cluster.local.background import LocalRun as LocalRun
    from lockstep.cluster.local.background import analyse as analyse
    from lockstep.cluster.local.background import run as run
    from lockstep.cluster.local.sweep import SweepMember as SweepMember
    from lockstep.cluster.local.sweep import sweep as sweep
    from lockstep.errors import LockstepError as LockstepError
    from lockstep.errors import ProgramError as ProgramError
    from lockstep.errors import RunFailed as RunFailed
    from lockstep.model.builder import Block as Block
    from lockstep.model.context import cores as cores
    from lockstep.model.context import empty as empty
    from lockstep.model.context import progress as progress
    from lockstep.model.context import sleep as sleep
    from lockstep.model.gang import Gang as Gang
    from lockstep.model.gang import Rank as Rank
    from lockstep.model.gang import RankStep as RankStep
    from lockstep.model.gang import include_folder as include_folder
    from lockstep.model.parallel import parallel_map as parallel_map
    from lockstep.model.parallel import parallel_processes as parallel_processes
    from lockstep.model.parallel import show_progress as show_progress
    from lockstep.model.program import Grid as Grid
    from lockstep.model.program import Program as Program
    from lockstep.model.program import ring as ring
    from lockstep.model.publishing import File as File
    from lockstep.model.settings import read_settings as read_settings
    from lockstep.model.step import AnalysisStep as AnalysisStep
    from lockstep.model.step import SimulationStep as SimulationStep
    from lockstep.model.step import Step as Step
    from lockstep.model.storing import Stored as Stored
    from lockstep.model.task import naming as naming
    from lockstep.model.task import task as task
    from lockstep.output.snapshots import Snapshot as Snapshot
    from lockstep.output.snapshots import kept_steps as kept_steps
    from lockstep.output.snapshots import read_snapshot as read_snapshot
    from lockstep.protocol.result import RESULT_BYTES_MAX as RESULT_BYTES_MAX

# Names load on first use, so that agents, controllers and `--help` never import NumPy.
_MODULES = {
    "bundle.findings": ["computed_once", "sent_along"],
    "bundle.listing": ["input_names", "program_folder", "unzipped_bundle"],
    "bundle.loading": [
        "earlier_identity",
        "earlier_inputs",
        "earlier_release",
        "earlier_steps",
        "input_file",
    ],
    "bundle.opened": ["noting_inputs"],
    "bundle.parameters": ["parameter"],
    "bundle.prepared": ["prepared_input"],
    "client.inline": ["run_inline"],
    "client.rank_count": ["rank_count"],
    "client.remote": ["Cluster", "Run", "connect"],
    "client.verifying": ["verify"],
    "cluster.local.background": ["LocalRun", "analyse", "run"],
    "cluster.local.sweep": ["SweepMember", "sweep"],
    "errors": ["LockstepError", "ProgramError", "RunFailed"],
    "model.builder": ["Block"],
    "model.context": ["cores", "empty", "progress", "sleep"],
    "model.gang": ["Gang", "Rank", "RankStep", "include_folder"],
    "model.parallel": ["parallel_map", "parallel_processes", "show_progress"],
    "model.program": ["Grid", "Program", "ring"],
    "model.publishing": ["File"],
    "model.settings": ["read_settings"],
    "model.step": ["AnalysisStep", "SimulationStep", "Step"],
    "model.storing": ["Stored"],
    "model.task": ["naming", "task"],
    "output.snapshots": ["Snapshot", "kept_steps", "read_snapshot"],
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
