"""A node runs the program, modules and files that were submitted, or says why not."""

import json
import os

import pytest

from lockstep.bundle import loading
from tests.bundle.test_same_program_everywhere import THREADS, on_a_node, python, unpack

END = """
analyse = lambda step: step.publish("value", VALUE)
program = lockstep.Program(simulate=id, analyse=analyse, partitions=1, steps=1, **MORE)
"""


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def program(path, text):
    return write(path, f"import os, sys, lockstep\nMORE = {{}}\n{text}{END}")


@pytest.mark.parametrize("module", ["physics", "lab.physics"])
def test_a_module_is_the_one_that_travelled_whatever_sys_path_says(tmp_path, module):
    own = write(tmp_path / "lib" / f"{module.replace('.', '/')}.py", "VALUE = 1")
    text = f"sys.path.insert(0, '{tmp_path}/lib')\nfrom {module} import VALUE"
    unpack(program(tmp_path / "study/main.py", text), tmp_path / "node")
    own.write_text("VALUE = 22")
    assert on_a_node(tmp_path / "node")["value"] == 1


def test_a_package_elsewhere_finds_the_input_beside_it(tmp_path):
    table = write(tmp_path / "lib/tables/table.txt", "7.5")
    write(
        tmp_path / "lib/tables/__init__.py",
        "import lockstep, pathlib\n"
        "VALUE = lockstep.input_file(pathlib.Path(__file__).parent / 'table.txt').read_text()",
    )
    text = f"sys.path.append('{tmp_path}/lib')\nfrom tables import VALUE"
    unpack(program(tmp_path / "study/main.py", text), tmp_path / "node")
    table.unlink()
    assert on_a_node(tmp_path / "node")["value"] == "7.5"


def test_a_node_refuses_a_program_that_has_another_identity_there(tmp_path, monkeypatch):
    text = "VALUE = os.environ.get('HEAT', '300')\nMORE = {'identity': {'heat': VALUE}}"
    with monkeypatch.context() as patch:
        patch.setenv("HEAT", "900")
        unpack(program(tmp_path / "main.py", text), tmp_path / "node")
    with pytest.raises(AssertionError, match="has other heat here than where it was submitted"):
        on_a_node(tmp_path / "node")


def test_a_node_reads_no_input_that_has_not_travelled(tmp_path, monkeypatch):
    for folder, heat in ("hot", "900"), ("cold", "300"), ("mirror", "900"):
        write(tmp_path / folder / "heat.txt", heat)
    text = "VALUE = lockstep.input_file(os.environ['DATA_DIR'] + '/heat.txt').read_text()"
    monkeypatch.setenv("DATA_DIR", str(tmp_path / "hot"))
    unpack(program(tmp_path / "main.py", text), tmp_path / "node")
    monkeypatch.setenv("DATA_DIR", str(tmp_path / "mirror"))
    assert on_a_node(tmp_path / "node")["value"] == "900"
    monkeypatch.setenv("DATA_DIR", str(tmp_path / "cold"))
    with pytest.raises(AssertionError, match=r"cold/heat\.txt has not travelled"):
        on_a_node(tmp_path / "node")


def test_two_inputs_stay_apart_if_a_link_leads_out_of_the_folder(tmp_path):
    write(tmp_path / "study/x.txt", "own"), write(tmp_path / "other/x.txt", "other")
    (tmp_path / "other/inner").mkdir()
    (tmp_path / "study/link").symlink_to(tmp_path / "other/inner")
    text = "VALUE = [lockstep.input_file(n).read_text() for n in ('x.txt', 'link/../x.txt')]"
    unpack(program(tmp_path / "study/main.py", text), tmp_path / "node")
    assert on_a_node(tmp_path / "node")["value"] == ["own", "other"]


def test_a_linked_script_reads_the_files_beside_the_link(tmp_path):
    pytest.importorskip("lammps")
    write(tmp_path / "common/in.melt", "units lj\ninclude size.inc\nrun 1\n")
    for folder, cells in ("common", 2), ("job", 3):
        write(
            tmp_path / folder / "size.inc",
            f"lattice sc 0.5\nregion all block 0 {cells} 0 {cells} 0 {cells}\n"
            "create_box 1 all\ncreate_atoms 1 box\nmass 1 1\n",
        )
    (tmp_path / "job/in.mine").symlink_to("../common/in.melt")
    unpack(tmp_path / "job/in.mine", tmp_path / "node")
    [travelled] = (tmp_path / "node").rglob("size.inc")
    assert "0 3 0 3" in travelled.read_text()
    assert loading.place_of(tmp_path / "job/in.mine") == tmp_path / "job/in.mine"


def test_the_command_loads_a_file_inline_with_a_workers_one_thread(tmp_path):
    write(tmp_path / "main.py", THREADS)
    many = os.environ | {"OPENBLAS_NUM_THREADS": "2", "PYTHONHASHSEED": "0"}
    line = python(tmp_path, "-m", "lockstep", "run", "main.py", "--inline", env=many)
    assert json.loads(line)["threads"] == [1]
