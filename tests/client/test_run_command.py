import json
import os
import signal
import subprocess
import sys

import pytest

import lockstep

SMALL = ("--nodes", 2, "--cores", 2, "--virtual-cores")

COUNTER = """
import lockstep

@lockstep.task
def add(total, number):
    return total + number

@lockstep.task
def measure(total, step):
    print("measured", step)
    return {expression}

def start(step):
    step.save("total", add(0, 0))

def simulate(step):
    step.save("total", add(step.previous("total"), 1))

def analyse(step):
    step.publish("total", step.reduce(max, measure(step.snapshot("total"), step.number)))

program = lockstep.Program(start=start, simulate=simulate, analyse=analyse, partitions=2, steps=8)
"""


def inline_lines(cli, path):
    return cli("run", path, "--inline").encode()


def stamps(out):
    return {path: path.stat().st_mtime_ns for path in out.rglob("*") if path.is_file()}


def test_a_run_fills_its_folder_and_a_rerun_changes_nothing(cli, run_file, tmp_path):
    path, out = run_file(10), tmp_path / "out"
    command = ("run", path, *SMALL, "--out", out, "--trace", "--slow", "1=2")
    assert "stand-in machines, virtual cores" in cli(*command)
    assert (out / "results.jsonl").read_bytes() == inline_lines(cli, path)
    summary = json.loads((out / "summary.json").read_text())
    assert summary["steps"] == 10 and summary["lag_max"] <= 3
    assert summary["efficiency"] == pytest.approx(summary["useful_core_s"] / 3 / summary["wall_s"])
    assert 0 < summary["latency_median_s"] <= summary["latency_p99_s"] < summary["wall_s"]
    spent = summary["spent"]
    in_tasks_s = spent["simulation"] + spent["analysis"]
    assert in_tasks_s == pytest.approx(summary["useful_core_s"], rel=0.05, abs=0.01)
    assert in_tasks_s < sum(spent.values()) < 4 * summary["wall_s"] * 1.1
    assert list(summary["services_cpu_s"]) == ["agent", "links", "vault"]
    assert (out / "timeline.png").read_bytes().startswith(b"\x89PNG")
    assert len((out / "values.csv").read_text().splitlines()) == 11
    assert json.loads((out / "run.json").read_text())["identity"]["seed"] == "0"

    before = stamps(out)
    cli(*command)
    other = run_file(10, "other", "seed = 1")
    assert "other settings (seed)" in cli("run", other, *SMALL, "--out", out, code=1)
    assert stamps(out) == before

    cli("trace", out)
    events = json.loads((out / "trace.json").read_text())["traceEvents"]
    assert {each["cat"] for each in events if each["ph"] == "X"} == {"simulation", "analysis"}
    assert any(each["args"].get("simulation") for each in events if each["ph"] == "C")
    exported = json.loads(cli("costs", out, "--json"))
    assert exported["steps"] == list(range(10))
    assert len(list(lockstep.run_inline(exported["replay"]))) == 10


def test_the_same_command_resumes_after_any_stop_and_with_more_steps(cli, run_file, tmp_path):
    path, out = run_file(90), tmp_path / "out"
    command = ("run", path, *SMALL, "--out", out, "--data", tmp_path / "disks")
    for lines, stop, code in ((3, signal.SIGINT, 130), (30, signal.SIGKILL, -9)):
        process = cli.start(*command)
        cli.await_lines(process, out, lines)
        process.send_signal(stop)
        assert process.wait(60) == code
        assert lockstep.verify(out).problems == []
    cli(*command)
    run_file(95)
    cli("run", path, "--nodes", 3, "--cores", 1, "--virtual-cores", "--out", out)
    assert (out / "results.jsonl").read_bytes() == inline_lines(cli, path)
    assert "sound: 95 steps" in cli("verify", out)


def test_an_emptied_folder_takes_its_data_along_but_a_copy_does_not(cli, run_file, tmp_path):
    out, copy, disks = tmp_path / "out", tmp_path / "copy", tmp_path / "disks"
    cli("run", run_file(2), *SMALL, "--out", out, "--data", disks)
    [data] = disks.iterdir()
    subprocess.run(["cp", "-a", out, copy], check=True)
    for emptied, left in ((copy, [data]), (out, [])):
        subprocess.run("rm -r *", shell=True, cwd=emptied, check=True)
        cli("run", run_file(2), *SMALL, "--out", emptied)
        assert list(disks.iterdir()) == left


def test_a_corrected_program_goes_on_from_where_it_failed(cli, tmp_path):
    path, out = tmp_path / "counter.py", tmp_path / "out"
    path.write_text(COUNTER.format(expression="total + 0 // (step - 5)"))
    complaint = cli("run", path, *SMALL, "--out", out, code=1)
    assert "step 5" in complaint and "ZeroDivisionError" in complaint
    assert "measured 5" in cli("logs", out)
    path.write_text(COUNTER.format(expression="-total"))
    totals = [
        each["total"] for each in lockstep.run(path, out=out, cores=1, nodes=2, virtual_cores=True)
    ]
    assert totals == [1, 2, 3, 4, 5, -6, -7, -8]
    assert [
        each["from_step"] for each in json.loads((out / "run.json").read_text())["versions"]
    ] == [0, 5]


def test_a_script_runs_its_own_program_to_the_end_without_waiting(tmp_path):
    call = "lockstep.run(program, out='out', nodes=2, cores=1, virtual_cores=True)"
    (tmp_path / "script.py").write_text(COUNTER.format(expression="total") + call)
    subprocess.run([sys.executable, "script.py"], cwd=tmp_path, check=True, timeout=180)
    assert json.loads((tmp_path / "out/summary.json").read_text())["steps"] == 8


@pytest.mark.parametrize(
    ("words", "sentence"),
    [
        (("--nodes", 1), "at least 2 nodes"),
        (("--nodes", 2, "--cores", 9999), "this machine has"),
        ((*SMALL, "--policy", "static:2"), "leaves the analysis no core"),
        (("--policy", "best"), "there is no policy 'best'"),
        (("--slow", "0=2", "--cores", 1), "--virtual-cores"),
    ],
)
def test_a_wrong_option_gets_one_sentence(cli, run_file, tmp_path, words, sentence):
    path = run_file(1)
    said = cli("run", path, "--out", tmp_path / "out", *words, code=1)
    [line] = said.removeprefix(f"Loading {path}\n").splitlines()
    assert sentence in line and not (tmp_path / "out").exists()


def test_a_path_that_is_not_utf8_is_refused_by_name(cli, run_file, tmp_path):
    out = tmp_path / os.fsdecode(b"caf\xe9")
    assert "is not UTF-8" in cli("run", run_file(2), *SMALL, "--out", out, code=1)


def test_help_and_completion_load_no_subcommand(cli):
    probe = (
        "import sys, lockstep.cli as c; c.main(['-h'], standalone_mode=False); print(*sys.modules)"
    )
    loaded = subprocess.check_output([sys.executable, "-c", probe], text=True).split()
    assert not {"numpy", "msgspec", "ssl", "lockstep.cli.run"}.intersection(loaded)
    assert "_LOCKSTEP_COMPLETE" in cli("completion", "zsh")


def test_a_broken_link_is_reported_and_a_closed_pipe_is_not(cli, run_file):
    broken = "import os, lockstep.cli.runs as r; r.connect = lambda _: os.write(w, b'x')"
    probe = (
        f"{broken}; c, w = os.pipe(); os.close(c); from lockstep.cli import main; main(['list'])"
    )
    done = subprocess.run([sys.executable, "-c", probe], capture_output=True, text=True)
    assert (done.returncode, done.stderr) == (1, "Error: Broken pipe\n")
    process = cli.start("run", run_file(1000), "--inline")
    process.stdout.close()
    process.stdout = None
    assert "Error" not in process.communicate(timeout=180)[1]


def test_the_commands_of_a_client_start_without_numpy():
    commands = ", ".join(f"lockstep.cli.{name}" for name in ("run", "runs", "results"))
    code = f"import sys, {commands}; sys.exit('numpy' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
