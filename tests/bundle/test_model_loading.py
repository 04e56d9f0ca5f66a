import io
import sys
import zipfile

import pytest

import lockstep
from lockstep.bundle import bundle, loading
from lockstep.client.packing import pack

PROGRAM = """import lockstep
TEXT = lockstep.input_file("data.txt").read_text() + "°"
analyse = lambda step: step.publish("text", TEXT)
program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)
"""


@pytest.fixture(autouse=True)
def folders(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "path", [*sys.path])
    monkeypatch.setattr(loading, "script_inputs", {})
    for name in "ab":
        (tmp_path / name).mkdir()
        (tmp_path / name / "data.txt").write_text(name)


@pytest.mark.parametrize("name", ["main.py", "My Run (2).PY"])
def test_a_program_as_windows_saves_it_finds_the_file_beside_it(tmp_path, name):
    (path := tmp_path / "a" / name).write_text(PROGRAM, "utf-8-sig", newline="\r\n")
    assert list(lockstep.run_inline(path)) == [{"step": 0, "text": "a°"}]


def test_a_scripts_input_files_do_not_depend_on_what_was_loaded_before(tmp_path, monkeypatch):
    (tmp_path / "a/main.py").write_text(PROGRAM, "utf-8")
    loading.load(tmp_path / "a/main.py")
    paths = []
    for name in "ba":
        monkeypatch.chdir(tmp_path / name)
        paths.append(lockstep.input_file("data.txt"))

    def analyse(step):
        step.publish("texts", [path.read_text() for path in paths])

    data = b"".join(
        pack(lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1)).chunks()
    )
    for path in paths:
        path.unlink()
    zipfile.ZipFile(io.BytesIO(data)).extractall(tmp_path / "node")
    assert next(lockstep.run_inline(bundle.load(tmp_path / "node")))["texts"] == ["b", "a"]


@pytest.mark.parametrize(
    ("name", "text", "words"),
    [
        ("x.py", "", "must set `program = lockstep.Program"),
        ("x.py", "import lockstep; lockstep.input_file('no')", "input file no does not exist"),
        ("x.py", "import lockstep; lockstep.input_file('a')", "input file a is not a file"),
        ("x.py", "import lockstep; lockstep.run(__file__, out='o')", "under `if __name__"),
        ("x.toml", "app = md", "not valid TOML.*line 1"),
        ("x.toml", "app = 'mdd'", "one of synthetic, md, lammps, dump, not 'mdd'"),
        ("x.toml", "\napp =\xa0'md'", r"line 2.*\n    app =\\xa0'md'"),
        ("x.toml", "[sim]\napp = 'md'", "above its first"),
        ("x.txt", "", "neither a .py program nor a .toml run file"),
    ],
)
def test_a_wrong_file_is_refused(tmp_path, monkeypatch, name, text, words):
    monkeypatch.chdir(tmp_path)
    (tmp_path / name).write_text(text, "utf-8")
    with pytest.raises(lockstep.ProgramError, match=words):
        loading.load(tmp_path / name)
