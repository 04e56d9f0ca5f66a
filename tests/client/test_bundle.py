import io
import json
import os
import shutil
import subprocess
import sys
import zipfile

import pytest

import lockstep
from lockstep import __version__
from lockstep.bundle.imports import Imports
from lockstep.client.packing import pack

PROGRAM = """
import importlib
from pathlib import Path
import numpy
import lockstep
import eager

TABLE = lockstep.input_file("../data/table.txt")
BESIDE = lockstep.input_file(Path(__file__).parent / "beside.txt")
print("loading")

@lockstep.task
def measure():
    import lazy
    from tools.deep import inner
    from loose import part
    plugin = importlib.import_module("plugin")
    numbers = [eager.X, lazy.X, inner.X, part.X, plugin.X]
    return [*numbers, TABLE.read_text(), BESIDE.read_text()]

def analyse(step):
    step.publish("found", step.reduce(max, measure()))

program = lockstep.Program(simulate=lambda step: None, analyse=analyse, partitions=1, steps=1)

if __name__ == "__main__":
    import matplotlib
    from lockstep.client.packing import pack
    Path("../script.zip").write_bytes(b"".join(pack(program).chunks()))
"""
FILES = {
    "code/main.py": PROGRAM,
    "code/eager.py": "X = 1",
    "code/lazy.py": "import PIL\nX = 2",
    "code/tools/__init__.py": "",
    "code/tools/three.py": "X = 3",
    "code/tools/deep/__init__.py": "",
    "code/tools/deep/inner.py": "from ..three import X",
    "code/loose/part.py": "X = 4",
    "code/plugin.py": "X = 5",
    "code/unrelated.py": "",
    "code/beside.txt": "beside",
    "data/table.txt": "table",
}
RUN_BUNDLE = """
import sys, json, pathlib, lockstep
from lockstep.bundle import bundle
try:
    print(json.dumps(list(lockstep.run_inline(bundle.load(pathlib.Path(sys.argv[1]))))))
except lockstep.ProgramError as error:
    print(json.dumps(str(error)))
"""


@pytest.fixture
def project(tmp_path):
    for name, text in FILES.items():
        path = tmp_path / "project" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    return tmp_path / "project"


def run_elsewhere(data, folder, **changes):
    zipfile.ZipFile(io.BytesIO(data)).extractall(folder)
    manifest = folder / "manifest.json"
    manifest.write_text(json.dumps(json.loads(manifest.read_text()) | changes))
    output = subprocess.check_output([sys.executable, "-c", RUN_BUNDLE, folder], cwd=folder)
    return json.loads(output.splitlines()[-1])


def test_a_file_travels_with_its_modules_and_inputs(project, tmp_path):
    packed = pack(project / "code/main.py")
    for path in project.rglob("*.*"):
        os.utime(path, (1e9, 1e9))
    assert pack(project / "code/main.py").digest == packed.digest
    shutil.rmtree(project)
    assert "unrelated.py" not in packed.manifest.modules
    assert {name.lower() for name in packed.manifest.packages} == {"numpy", "pillow"}
    [result] = run_elsewhere(b"".join(packed.chunks()), tmp_path / "node")
    assert result["found"] == [1, 2, 3, 4, 5, "table", "beside"]


def test_a_scripts_program_object_travels_too(project, tmp_path):
    subprocess.run([sys.executable, "main.py"], cwd=project / "code", check=True)
    data = (project / "script.zip").read_bytes()
    shutil.rmtree(project)
    [result] = run_elsewhere(data, tmp_path / "node")
    assert result["found"] == [1, 2, 3, 4, 5, "table", "beside"]
    assert run_elsewhere(data, tmp_path / "upgraded", lockstep="0.2.0") == [result]


@pytest.mark.parametrize(
    ("changes", "words"),
    [
        ({"packages": {"not-installed": "1.0"}}, "needs the package not-installed"),
        ({"packages": {"numpy": "0.9.1"}}, "numpy 0.9.1, but this node has"),
        ({"python": "3.3.0"}, "Python 3.3.0"),
        ({"lockstep": f"{__version__}1"}, "upgrade the cluster"),
        ({"format": 2}, "format 2"),
    ],
)
def test_a_node_names_what_it_lacks(project, tmp_path, changes, words):
    assert words in run_elsewhere(
        b"".join(pack(project / "code/main.py").chunks()), tmp_path / "n", **changes
    )


@pytest.mark.parametrize("text", ["def f():\n    1 / 0\nf()\n", "\ndef f(:\n"])
def test_an_error_shows_only_the_users_frames(tmp_path, text):
    (tmp_path / "broken.py").write_text(text)
    with pytest.raises(lockstep.ProgramError) as caught:
        pack(tmp_path / "broken.py")
    frames = [line for line in str(caught.value).splitlines() if line.startswith("  File")]
    assert all("broken.py" in frame for frame in frames) and "line 2" in frames[-1]


def test_neighbours_are_checked_before_submission():
    program = lockstep.Program(
        simulate=print, analyse=print, partitions=2, steps=1, neighbours=lambda p, n: [0]
    )
    with pytest.raises(lockstep.ProgramError, match="not the other way round"):
        pack(program)


def test_an_earlier_releases_program_loads_if_it_still_means_the_same(project, tmp_path):
    data = b"".join(pack(project / "code/main.py").chunks())
    [result] = run_elsewhere(data, tmp_path / "same", lockstep="0.2.0")
    assert result["found"][0] == 1
    changed = run_elsewhere(data, tmp_path / "other", lockstep="0.2.0", identity={"seed": "1"})
    assert "has other seed" in changed
    assert "Lockstep 0.100.0, but" in run_elsewhere(data, tmp_path / "later", lockstep="0.100.0")


def test_a_sites_lammps_on_the_python_path_does_not_travel(tmp_path, monkeypatch):
    (tmp_path / "lammps").mkdir()
    (tmp_path / "lammps/__init__.py").write_text("")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.delitem(sys.modules, "lammps", raising=False)
    imports = Imports()
    imports.add_module("lammps")
    assert imports.files == {}
