"""Finds the bundled program that kept a snapshot, which the runtime never imports by name."""

import importlib
import importlib.util
from types import ModuleType

from lockstep.errors import LockstepError
from lockstep.output.snapshots import Snapshot


def module_for(snapshot: Snapshot, name: str, suffix: str = "") -> ModuleType:
    from lockstep.bundle.loading import APPS  # It imports NumPy.

    found = (app for app in (*APPS, "drivers") if f"{app} format" in snapshot.identity)
    apps = (f"lockstep.apps.{app}.{name}" for app in found)
    if suffix in (".restart", ".rst") and "md format" in snapshot.identity:  # LAMMPS writes it.
        apps = (f"lockstep.apps.{app}.{name}" for app in ["lammps"])
    if (module := next(filter(importlib.util.find_spec, apps), None)) is None:
        raise LockstepError(
            f"only the program {snapshot.name} knows what its snapshots hold: "
            "read them in Python, with lockstep.read_snapshot"
        )
    return importlib.import_module(module)
