"""Where a program and its inputs lie is no part of it, but their contents are."""

import shutil

import msgspec
import pytest

from lockstep.bundle.manifest import read_manifest
from lockstep.client.packing import pack
from tests.bundle.test_same_program_everywhere import python

MODEL = """
import os, pathlib, lockstep
RATE = os.getenv("RATE")
def rate(): return RATE
def build(first=None, second=None):
    if not first:
        first, second = (lockstep.input_file(f"{os.environ['DATA_DIR']}/{n}/table") for n in "ab")
    lockstep.input_file(pathlib.Path(__file__).with_name("beside"))
    analyse = lambda step: step.publish("x", [rate(), first.read_text(), second.read_text()])
    return lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
"""
SCRIPT = """
import functools, os, sys, msgspec, lockstep, model
from lockstep.bundle.manifest import read_manifest
from lockstep.client.packing import pack
def build(): return model.build()
if __name__ == "__main__":
    tables = [lockstep.input_file(f"{{os.environ['DATA_DIR']}}/{{n}}/table") for n in "ab"]
    packed = pack({source})
    if os.path.exists("manifest"):
        print(packed.is_same_program("", read_manifest(open("manifest", "rb").read())))
    else:
        open("manifest", "wb").write(msgspec.json.encode(packed.manifest))
"""
SOURCES = {
    "file": "'main.py'",
    "factory": "build",
    "arguments": "functools.partial(model.build, *tables)",
    "object": "model.build(*tables)",
}


@pytest.mark.parametrize("kind", SOURCES)
def test_a_moved_program_is_the_same_unless_a_file_or_a_variable_differs(
    tmp_path, monkeypatch, kind
):
    for name, text in {
        "home/model.py": MODEL,
        "home/main.py": "import model\nprogram = model.build()",
        "home/study.py": SCRIPT.format(source=SOURCES[kind]),
        "home/beside": "",
        "data/a/table": "1",
        "data/b/table": "2",
    }.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setenv("DATA_DIR", str(tmp_path / "data"))
    python(tmp_path / "home", "study.py")
    home = shutil.move(tmp_path / "home", tmp_path / "data/work")
    monkeypatch.setenv("DATA_DIR", str(data := tmp_path / "data/deeper"))
    data.mkdir(), [shutil.move(tmp_path / "data" / name, data) for name in "ab"]

    def is_same():
        return python(home, "study.py") == "True\n"

    assert is_same()
    if kind in ("file", "factory"):  # As 0.9.1 has stored it, under another Python.
        stored = read_manifest((home / "manifest").read_bytes())
        old = msgspec.structs.replace(stored, pickle="", placeless_pickle="", python="3.0.0")
        (home / "manifest").write_bytes(msgspec.json.encode(old))
        assert is_same()
    with monkeypatch.context() as patch:
        patch.setenv("RATE", "2")
        assert not is_same()
    (data / "a/table").write_text("2"), (data / "b/table").write_text("1")
    assert not is_same()
    (data / "a/table").write_text("1"), (data / "b/table").write_text("2")
    (home / "model.py").write_text(MODEL + "# Edited.")
    assert not is_same()


def test_a_potential_is_found_again_once_the_labs_folder_has_moved(tmp_path, monkeypatch):
    (lab := tmp_path / "lab").mkdir()
    (lab / "Cu.eam").write_text("table")
    (path := tmp_path / "main.py").write_text(  # As the bundled programs do.
        "import os, lockstep\n"
        "lab = lockstep.earlier_identity().get('lab') or os.environ['LAMMPS_POTENTIALS']\n"
        "for name in lockstep.input_names('*.eam', lab): lockstep.input_file(f'{lab}/{name}')\n"
        "program = lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1, "
        "identity={'lab': lab})"
    )
    monkeypatch.setenv("LAMMPS_POTENTIALS", str(lab))
    first = pack(path).manifest
    monkeypatch.setenv("LAMMPS_POTENTIALS", str(lab := lab.rename(tmp_path / "moved")))
    assert pack(path, first).is_same_program("", first)
    (lab / "Cu.eam").write_text("other")
    assert not pack(path, first).is_same_program("", first)
