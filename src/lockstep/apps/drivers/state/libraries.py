"""What a step may change in the process and in libraries, although no variable leads there."""

import ctypes
import logging
import os
import random
import sys
from pathlib import Path
from typing import Any

import numpy as np
from numba import _helperlib

from lockstep.apps.drivers.state import streams
from lockstep.apps.drivers.state.own_code import OwnCode

_PRINTED = ("stdin", "stdout", "stderr")
_NUMBA_BYTES = 2516  # Of its `rnd_state_t`. `rnd_get_state` leaves out the next normal number.


class Libraries:
    """Make it before the set-up."""

    def __init__(self, own: OwnCode) -> None:
        self._own, self._environment, self._search = own, {**os.environ}, [*sys.path]
        self._printed = [getattr(sys, name) for name in _PRINTED]

    def roots(self) -> dict[str, Any]:
        """For the anchors."""
        named = {f"sys.{name}": getattr(sys, name) for name in _PRINTED} | _generators()
        return named | {f"logging.getLogger({e.name!r})": e for e in _loggers()}

    def made_anew(self) -> list[Any]:
        """The node's own output, and handlers that write elsewhere than to a stream."""
        handlers = [each for logger in _loggers() for each in logger.handlers]
        others = [
            each
            for each in (*self._printed, *handlers)
            if not (self._own.has(type(each)) or isinstance(each, logging.StreamHandler))
            and not streams.is_plain(each)
        ]
        return [*others, *_generators().values()]

    def added_to_path(self) -> list[tuple[int, str]]:
        return [(at, each) for at, each in enumerate(sys.path) if each not in self._search]

    def state(self) -> dict[str, Any]:
        """By the names that an error would give."""
        names, first = self._environment.keys() | os.environ.keys(), self._environment
        torch, pyplot = sys.modules.get("torch"), sys.modules.get("matplotlib._pylab_helpers")
        return {
            "os.getcwd()": str(Path.cwd()),
            "os.environ": {n: e for n in sorted(names) if (e := os.environ.get(n)) != first.get(n)},
            "np.random": np.random.get_state(legacy=False),
            "random": random.getstate(),
            "numba": [ctypes.string_at(each, _NUMBA_BYTES) for each in _of_numba()],
            "torch": torch and torch.get_rng_state(),
            "np.seterr": np.geterr(),
            "np.set_printoptions": np.get_printoptions(),
            **{f"sys.{name}": getattr(sys, name) for name in _PRINTED},
            "logging": (logging.root.manager.disable, _loggers()),
            "pyplot": pyplot and [(n, e.canvas.figure) for n, e in pyplot.Gcf.figs.items()],
        }

    def make_way(self) -> None:
        """Before the saved objects are made."""
        if pyplot := sys.modules.get("matplotlib.pyplot"):
            pyplot.close("all")

    def restore(self, saved: dict[str, Any]) -> None:
        Path(saved["os.getcwd()"]).mkdir(parents=True, exist_ok=True)
        os.chdir(saved["os.getcwd()"])
        for name, value in saved["os.environ"].items():
            os.environ[name] = value or ""
            if value is None:
                del os.environ[name]
        np.random.set_state(saved["np.random"])
        random.setstate(saved["random"])
        for address, state in zip(_of_numba(), saved["numba"], strict=True):
            ctypes.memmove(address, state, _NUMBA_BYTES)
        if saved["torch"] is not None:
            sys.modules["torch"].set_rng_state(saved["torch"])
        np.seterr(**saved["np.seterr"])
        np.set_printoptions(**saved["np.set_printoptions"])
        for name in _PRINTED:
            setattr(sys, name, saved[f"sys.{name}"])
        logging.disable(saved["logging"][0])
        if saved["pyplot"]:
            figures = sys.modules["matplotlib._pylab_helpers"].Gcf.figs
            figures.clear()
            for number, figure in saved["pyplot"]:
                figures[number] = figure.canvas.manager
                figure.canvas.manager.num = vars(figure)["_number"] = number


def state_of(logger: logging.Logger) -> dict[str, Any]:
    """A pickle of it has only its name."""
    return {n: vars(logger)[n] for n in ("level", "propagate", "disabled", "handlers", "filters")}


def _loggers() -> list[logging.Logger]:
    known = sorted(logging.root.manager.loggerDict.items())
    others = [e for name, e in known if name.partition(".")[0] != "lockstep"]
    return [logging.root, *(each for each in others if isinstance(each, logging.Logger))]


def _generators() -> dict[str, Any]:
    return {"np.random": np.random.mtrand._rand, "random": vars(random)["_inst"]}


def _of_numba() -> list[int]:
    """Compiled code has generators of its own."""
    return [getattr(_helperlib, f"rnd_get_{each}_state_ptr")() for each in ("np", "py")]
