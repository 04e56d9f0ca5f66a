"""`shell mv` and `cp` into a folder that the script has not made."""

import pytest

import lockstep
from tests.apps.lammps import comparing
from tests.apps.lammps.styles import NVE

pytest.importorskip("lammps")

MOVES = "run 5; print 1 file a; print 2 file b; shell mv a {0}; shell cp -f b {0}"


@pytest.mark.parametrize(("made", "folder"), [("", "T1/"), ("shell mkdir T1", "T1")])
def test_files_that_move_into_a_folder_keep_their_names(made, folder, tmp_path):
    (tmp_path / "T1").mkdir()
    program = comparing.load(tmp_path, f"{NVE}; {made}; {MOVES.format(folder)}")
    [result] = lockstep.run_inline(program)
    assert {"T1/a", "T1/b"} < {*result["whole_files"].values()}


@pytest.mark.parametrize("folder", ["T1", "T$i"])
def test_a_folder_that_nodes_would_take_for_a_file_is_refused(folder, tmp_path):
    (tmp_path / "T1").mkdir()
    with pytest.raises(lockstep.ProgramError, match="into the folder T1"):
        comparing.load(tmp_path, f"{NVE}; variable i loop 2; {MOVES.format(folder)}")
