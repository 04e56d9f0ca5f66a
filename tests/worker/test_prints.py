import re
import subprocess
import sys
from pathlib import Path

import lockstep

PROGRAM = """
import lockstep

@lockstep.task
def talk(partition):
    for line in range(500):
        print("partition", partition, "line", line)

program = lockstep.Program(
    simulate=lambda step: step.save("x", talk(step.partition)),
    analyse=lambda step: print("no end", end="") if step.partition == 0 else None,
    partitions=16,
    steps=1,
)
"""


def test_lines_that_tasks_print_at_once_stay_whole(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)
    options = {"nodes": 2, "cores": 4, "virtual_cores": True}
    list(lockstep.run(tmp_path / "program.py", out=tmp_path / "out", **options))
    logs = "".join(path.read_text() for path in tmp_path.glob("out/.lockstep/logs/output/*"))
    assert logs.count("no end") == 1
    expected = {f"partition {p} line {line}" for p in range(16) for line in range(500)}
    assert set(re.sub("no end\n?", "", logs).splitlines()) == expected


def test_printing_on_a_full_disk_raises_nothing():
    script = "from lockstep.worker import prints; prints.take_over(); print('x' * 20_000); print(1)"
    with Path("/dev/full").open("wb") as full:
        assert subprocess.run([sys.executable, "-c", script], stdout=full).returncode == 0
