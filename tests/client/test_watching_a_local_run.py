import json
import signal

import pytest

from lockstep.cluster.local.prints import Prints

TALKER = """
import lockstep

@lockstep.task
def talk(number):
    print("in step", number)
    lockstep.sleep(0.05)

simulate = lambda step: talk(step.number)
program = lockstep.Program(simulate=simulate, analyse=id, partitions=1, steps=100_000)
"""


def test_prints_and_status_are_live(cli, tmp_path):
    (path := tmp_path / "talker.py").write_text(TALKER)
    out = tmp_path / "out"
    process = cli.start("run", path, "--nodes", 2, "--cores", 1, "--virtual-cores", "--out", out)
    assert any(line.endswith(": in step 1\n") for line in process.stderr)
    assert json.loads(cli("status", out, "--json"))["phase"] in ("running", "recovering")
    process.send_signal(signal.SIGINT)
    assert process.wait(60) == 130
    assert "is stopped: " in cli("status", out)


def test_only_new_and_whole_lines_are_shown_also_after_a_rotation(tmp_path):
    (log := tmp_path / "node-000/runs/r/logs/output.log").parent.mkdir(parents=True)
    log.write_text("before\n")
    seen = []
    prints = Prints(tmp_path, lambda node, line: seen.append(f"{node} {line}"))
    for text in ("before\none\ntw", "before\none\ntwo\n", "three\n"):
        log.write_text(text)
        prints.flush("r")
    assert seen == ["node-000 one", "node-000 two", "node-000 three"]


def test_an_inline_mistake_shows_its_line_and_a_typo_its_command(cli, tmp_path):
    (path := tmp_path / "wrong.py").write_text(TALKER.replace("step.number)", "step.number) + 1"))
    message = cli("run", path, "--inline", code=1)
    assert message.count("File") == 1 and "line 9" in message
    assert "Did you mean 'status'?" in cli("stauts", code=2)


def test_an_inline_mistake_without_a_line_of_the_users_names_its_task(cli, tmp_path):
    path = tmp_path / "wrong.py"
    path.write_text(TALKER.replace("@lockstep.task", "@lockstep.task(outputs=2)"))
    message = cli("run", path, "--inline", code=1)
    assert "of 2 values" in message and "in task talk of simulation step 0" in message


@pytest.mark.parametrize("command", ["status", "logs"])
def test_a_mistyped_folder_is_not_taken_for_a_run_on_a_cluster(cli, tmp_path, command):
    assert "typo is not an output folder" in cli(command, tmp_path / "typo", code=1)
