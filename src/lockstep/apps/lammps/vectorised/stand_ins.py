"""Tells the plugin which styles to take over, and hands it their bindings.

All its state is in the plugin, and so in the image. Every rank makes the same calls.
"""

import contextlib
import ctypes
import json
import os
import re
from collections.abc import Iterator, Mapping, Sequence
from ctypes import c_char_p, c_int64
from pathlib import Path, PurePath
from typing import Any, Protocol

import numpy as np
import xxhash

from lockstep.apps.lammps import image, library
from lockstep.apps.lammps.image import ranks
from lockstep.apps.lammps.vectorised.bindings import (
    CHARGED,
    EAM,
    LEARNED,
    STYLES,
    Binding,
    Style,
    Table,
)

_PLUGIN = "plugin"
_WITH_OPT = (*EAM, *CHARGED)
_NAMES = {*STYLES, *LEARNED, *CHARGED, *(f"{each}/opt" for each in _WITH_OPT)}
_SETTINGS_BYTES_MAX = 1 << 16


class Source(Protocol):
    def get_plugin(self, names: Sequence[str]) -> bytes: ...
    def note_files(self, paths: Mapping[str, Path]) -> None: ...
    def get(self, key: str) -> tuple[Binding, bytes] | str: ...


class StandIns:
    def __init__(self, instance: image.Instance, source: Source | None) -> None:
        """Without a source, all is left to LAMMPS."""
        self._instance, self._source = instance, source
        self._distrust: str | None = None

    @property
    def _is_there(self) -> bool:
        return self._source is not None and _PLUGIN in self._instance.carried

    def take_over(self, words: list[str]) -> None:
        """Before a command is checked, since it may name a style that LAMMPS lacks."""
        names = sorted(_NAMES.intersection(words[1:])) if words[:1] == ["pair_style"] else []
        has_grid = words[:1] == ["kspace_style"] and "".join(words[1:2]).startswith("pppm")
        if not (self._source and (names or has_grid or words[:1] == ["read_restart"])):
            return
        code = self._source.get_plugin(names)
        if not self._is_there:
            if ranks.anywhere(not ((code := ranks.broadcast(code)) and image.has_avx2())):
                return
            self._instance.carried.add(_PLUGIN, code)
            self.distrust(self._distrust)
        lammps = self._instance.lammps.lmp
        if has_grid:
            self._instance.transform_by(self._call("fourier", lammps))
        elif not names:  # A restart file may have one.
            names = [*CHARGED]
        for name in names + [f"{each}/opt" for each in names if each in _WITH_OPT]:  # By `suffix`.
            self._call("take_over", lammps, name.encode(), name in LEARNED)

    @contextlib.contextmanager
    def executing(self, words: list[str]) -> Iterator[None]:
        if not self._is_there or words[0] not in ("pair_style", "pair_coeff"):
            with self.running() if words[0] in ("run", "minimize") else contextlib.nullcontext():
                yield
            return
        digests = ranks.broadcast({} if ranks.number() else self._digests(words))
        self._call("note_files", json.dumps(digests).encode())
        try:
            yield
        finally:
            self._call("note_files", b"")
        if words[0] == "pair_coeff":  # Any command may now ask for their cutoffs.
            self._bind(only_learned=True)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        """For a whole run or minimisation."""
        self.begin_run()
        yield
        self.end_run()

    def begin_run(self) -> None:
        if self._is_there:
            self._bind(only_learned=False)

    def end_run(self) -> None:
        if self._is_there and (error := self._text("end_run")):
            raise ranks.own_error(error)

    def failed_check(self) -> str | None:
        """Of a kernel that has differed from the stock style, and is no longer used."""
        return self._text("failed_check") if self._is_there else None

    @property
    def can_fail(self) -> bool:
        """Whether a check may yet fail, in a plugin that can be told to `distrust` its kernels."""
        if not self._is_there:
            return self._source is not None and bool(self._source.get_plugin([]))
        return self._instance.carried.has(_PLUGIN, "lockstep_distrust") and not self.failed_check()

    def check_at(self, timestep: int) -> None:
        if self._is_there and self.can_fail:
            self._call("check_at", timestep)

    def distrust(self, failure: str | None) -> None:
        """From now on, as if that check had failed already."""
        self._distrust = failure
        if failure and self._is_there:
            self._call("distrust", os.fsencode(failure))

    def _digests(self, words: list[str]) -> dict[str, str]:
        assert self._source is not None
        names = [*words[1:], *(word.partition("=")[2] for word in words if "=" in word)]
        paths = {name: path for name in names if (path := self._find(name))}
        for path in [*paths.values()] if "mlip" in words else ():  # MLIP 2 has a file of settings.
            with path.open(encoding="latin-1") as file:
                named = re.findall(r"(?m)^mtp-filename\s+(\S+)", file.read(_SETTINGS_BYTES_MAX))
            paths |= {name: found for name in named if (found := self._find(name))}
        digests = {name: xxhash.xxh3_128_hexdigest(e.read_bytes()) for name, e in paths.items()}
        self._source.note_files({digests[name]: path for name, path in paths.items()})
        return {
            image.ascii_name(name): each for name, each in digests.items()
        }  # As LAMMPS gets it.

    def _find(self, name: str) -> Path | None:
        """As LAMMPS finds a potential."""
        files, last = self._instance.files, PurePath(name).name
        places = (name, f"{image.LAB}/{last}", str(library.potentials_folder() / last))
        found = filter(None, map(files.find, places)) if last else ()
        return next((path for path in found if os.path.isfile(path)), None)  # noqa: PTH113

    def _bind(self, only_learned: bool) -> None:
        assert self._source is not None
        while key := self._text("choose", only_learned):
            found = ranks.broadcast(None if ranks.number() else self._source.get(key))
            if isinstance(found, tuple):
                self._hand_over(*found)
                continue
            self._call("decline", os.fsencode(found or ""))
            if not (style := Style.read(key)).is_stock:
                raise ranks.own_error(
                    f"this LAMMPS has no `pair_style {style.name}`, and Lockstep's own cannot be "
                    f"used: {found}"
                )

    def _hand_over(self, binding: Binding, code: bytes) -> None:
        (carried := self._instance.carried).add(binding.library, code)

        def kernel(number: int) -> int:
            return carried.address_of(binding.library, f"lockstep_kernel_{number}")

        for number, arguments in enumerate(binding.terms):
            words: list[int] = []
            for each in arguments:
                if isinstance(each, Table):
                    ctypes.memmove(
                        at := self._call("room", len(each.data)), each.data, len(each.data)
                    )
                    for place, linked in each.links.items():
                        c_int64.from_address(at + 8 * place).value = kernel(linked)
                    words += [at, *each.shape]
                else:
                    words.append(int(np.array(each).view(np.int64)))
            self._call("add_term", kernel(number), np.array(words, np.int64).ctypes, len(words))
        numbers = np.array([binding.tolerance, binding.density_max, *binding.cutoffs])
        self._call("bind", numbers.ctypes, len(numbers))

    def _call(self, name: str, *given: Any, result: Any = c_int64) -> Any:
        address = self._instance.carried.address_of(_PLUGIN, f"lockstep_{name}")
        words = (c_int64(each) if isinstance(each, int) else each for each in given)
        return ctypes.CFUNCTYPE(result)(address)(*words)

    def _text(self, name: str, *given: Any) -> str | None:
        text = self._call(name, *given, result=c_char_p)
        return text and os.fsdecode(text)
