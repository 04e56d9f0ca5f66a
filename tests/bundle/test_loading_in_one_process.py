"""A node's cores are granted, so the program that it loads may not start more processes."""

import io
import subprocess
import sys
import zipfile

from lockstep.client.packing import pack

PROGRAM = """
import os
import lockstep

print(len({os.getpid(), *lockstep.parallel_map(lambda _: os.getpid(), range(8), "")}))
program = lockstep.Program(simulate=id, analyse=id, partitions=1, steps=1)
"""

NODE = """
import os, pathlib
from lockstep.bundle import bundle

os.sched_getaffinity = lambda _: {0, 1}
bundle.load(pathlib.Path.cwd())
"""


def test_parallel_map_stays_in_the_process_that_loads_a_bundle(tmp_path):
    (file := tmp_path / "main.py").write_text(PROGRAM)
    zipfile.ZipFile(io.BytesIO(b"".join(pack(file).chunks()))).extractall(node := tmp_path / "node")
    assert subprocess.check_output([sys.executable, "-c", NODE], cwd=node, text=True) == "1\n"
