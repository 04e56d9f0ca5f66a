"""The adapter for pair styles follows the build of LAMMPS, whatever version that claims to be."""

import ctypes
import shutil
import subprocess

import pytest

from lockstep.apps.md.forces.pair_style import library, shim
from lockstep.apps.md.forces.pair_style.builds import build_of

pytest.importorskip("lammps")


def test_copies_of_a_library_are_one_build_and_an_update_is_another(tmp_path):
    for name, members in {"old": "int a", "new": "int a, b"}.items():
        source = f"struct pair {{ {members}; }}; int size() {{ return sizeof(struct pair); }}"
        command = ["cc", "-shared", "-x", "c", "-", "-o", tmp_path / name]
        subprocess.run(command, input=source, text=True, check=True)
    shutil.copy(tmp_path / "old", tmp_path / "copy")
    old, copy, new = (build_of(ctypes.CDLL(tmp_path / n).size) for n in ("old", "copy", "new"))
    assert old == copy != new


def test_each_build_gets_an_adapter_also_if_its_headers_lack_json(tmp_path, monkeypatch):
    module = library.load()
    with library.starting_mpi():
        lammps = module.lammps(cmdargs=["-screen", "none", "-log", "none"])
    lacking = shutil.ignore_patterns("json*", "nlohmann")
    shutil.copytree(
        library.shared_folder().parents[1] / "include", tmp_path / "include", ignore=lacking
    )
    monkeypatch.setattr(module, "__file__", str(tmp_path / "__init__.py"))
    monkeypatch.setenv("LOCKSTEP_CACHE", str(tmp_path))
    for build in ("old", "new", "old"):
        monkeypatch.setattr(shim, "build_of", lambda _, build=build: build)
        assert shim._load(lammps).lockstep_cutoff
    lammps.close()
    assert len(list(tmp_path.glob("*.so"))) == 2
