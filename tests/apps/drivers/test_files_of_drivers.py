"""A resume takes no saved byte from a driver's files, wherever they lie."""

import pytest

from tests.apps.drivers.driving import files_in, lines_of, plain, run, write
from tests.apps.drivers.test_ase_drivers import ASE
from tests.apps.drivers.test_lammps_drivers import MELT


@pytest.mark.parametrize("enter", ['os.chdir("later")', 'lmp.command("shell cd later")'])
def test_lammps_goes_on_with_the_files_that_it_has_opened(tmp_path, enter):
    code = f"""
def main(driver):
    lmp = driver.lammps(cmdargs=["-log", "none"])
    cmd = lmp.command
    lmp.commands_string({MELT!r})
    cmd("dump 1 all atom 10 md.dump")
    cmd(f"dump 2 all atom 10 {{os.getcwd()}}/each.*.dump")
    for step in driver.steps(lmp):
        if step == 1:
            os.mkdir("later")
            {enter}
            cmd("dump 3 all atom 5 md.dump")
        cmd("run 10")
        Path(f"{{step}}").touch()
        step > 1 and die_once(f"in {{step}}")
    lmp.close()
"""
    out = run(path := write(tmp_path, code, engine="lammps"))
    assert (tmp_path / "in 3").exists() and files_in(out / "written") == plain(path)


def test_a_file_that_all_ranks_add_to_keeps_its_saved_lines(tmp_path):
    code = f"""
def main(driver):
    lmp = driver.lammps(cmdargs=["-log", "none"])
    lmp.commands_string({MELT!r})
    number, path = lmp.extract_setting("world_rank"), {str(far := tmp_path / "far")!r}
    open(path, "w").close()
    for step in driver.steps(lmp):
        lmp.command("run 1")
        while number and len(Path(path).read_text().splitlines()) <= 2 * step:
            pass
        with open(path, "a") as file:
            print(step, number, file=file)
        step == 2 and number and die_once()
"""
    run(write(tmp_path, code, engine="lammps", ranks=2))
    assert far.read_text().splitlines() == [f"{step} {n}" for step in range(4) for n in range(2)]


def test_an_extension_finds_nothing_of_what_followed_the_loop(tmp_path):
    code = """
import logging
logging.basicConfig(filename="top.log", level=logging.INFO, format="%(message)s")

def main(driver):
    atoms = copper(1)
    for step in driver.steps(atoms):
        write("md.traj", atoms, append=True) if step else write("md.xyz", atoms)
        logging.info("step %d", step)
    os.rename("md.traj", "all.traj")
    write("md.xyz", atoms, append=True)
"""
    run(write(tmp_path, ASE + code, steps=2))
    out = run(path := write(tmp_path, ASE + code))
    assert files_in(out / "written") == plain(path)


SHARED = """
def main(driver):
    far = Path({far!r})
    with far.open("a") as file:
        print("head", file=file)
    for step in driver.steps(copper(1)):
        with far.open("a") as file:
            print(step, file=file)
        step == {dies_in} and die_once()
"""


@pytest.mark.parametrize("mode", "aw")
def test_what_another_run_has_appended_is_not_lost(tmp_path, mode):
    code = ASE + SHARED.format(far=str(far := tmp_path / "all"), dies_in=None)
    code = code.replace('open("a")', f"open({mode!r})", 1)
    run(write(tmp_path, code, steps=1))
    with far.open("a") as file:
        print("another's", file=file)
    assert len(lines_of(run(write(tmp_path, code, steps=2)))) == 2
    assert far.read_text().split() == ["head", "0", "another's", "1"]


@pytest.mark.xfail(strict=True, reason="nothing has noted the file before the first save")
def test_a_kill_in_step_0_leaves_no_trace_in_a_file_elsewhere(tmp_path):
    run(write(tmp_path, ASE + SHARED.format(far=str(far := tmp_path / "all"), dies_in=0), steps=1))
    assert far.read_text().split() == ["head", "0"]


def test_what_a_pool_s_worker_has_rewritten_stays(tmp_path):
    code = f"""
import multiprocessing

def main(driver):
    far, pool = Path({str(tmp_path / "last")!r}), multiprocessing.get_context("fork").Pool(1)
    far.exists() or far.write_text("none")
    for step in driver.steps(copper(1)):
        step in (1, 3) and die_once(f"in {{step}}")
        driver.publish(before=far.read_text())
        pool.apply(far.write_text, [str(step)])
"""
    lines = lines_of(run(write(tmp_path, ASE + code)))
    assert [each["before"] for each in lines] == ["none", "0", "1", "2"]


@pytest.mark.xfail(strict=True, reason="each node has a working folder of its own")
def test_ranks_on_two_nodes_pass_a_file(tmp_path):
    code = f"""
def main(driver):
    lmp = driver.lammps(cmdargs=["-log", "none"])
    lmp.commands_string({MELT!r})
    for step in driver.steps(lmp):
        lmp.extract_setting("world_rank") or Path("note").write_text("given")
        lmp.command("run 1")
        driver.publish(note=Path("note").read_text())
"""
    path = write(tmp_path, code, 1, "lammps", ranks=2)
    assert lines_of(run(path, "--nodes", 2, "--cores", 1))[0]["note"] == "given"
