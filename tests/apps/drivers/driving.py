"""Writes drivers, and runs them in plain Python for comparison."""

import json
import os
import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor

from tests.cluster import rig
from tests.cluster.batch import Batch
from tests.cluster.slurm_site import Site

_PROGRAM = """
import os, signal, sys
from pathlib import Path
import numpy as np
from lockstep.apps import drivers

def die_once(name="died"):
    if not os.environ.get("IS_PLAIN") and not (mark := Path({folder!r}, name)).exists():
        mark.touch()
        os.kill(os.getpid(), signal.SIGKILL)

{code}

if os.environ.get("IS_PLAIN"):
    class Plain:
        def steps(self, subject): return range({steps})
        def publish(self, **values): pass
        def made_anew(self, value): return value
        def lammps(self, **given): return __import__("lammps").lammps(**given)
    main(Plain())
else:
    program = drivers.for_{engine}(main, steps={steps}, **{options!r})
"""


def write(folder, code, steps=4, engine="ase", analysis=None, **options):
    """`code` defines `main`."""
    options["analysis"] = {"frame_every": 0} | (analysis or {})
    given = {"folder": str(folder), "steps": steps, "engine": engine, "options": options}
    (path := folder / "driver.py").write_text(_PROGRAM.format(code=textwrap.dedent(code), **given))
    return path


def run(path, *options, check=True):
    out = path.parent / "out"
    done = rig.lockstep("run", path, "--out", out, "--virtual-cores", *options, check=check)
    return out if check else done.stderr


def plain(path, *launcher):
    """The files that it writes without Lockstep."""
    (folder := path.parent / "plain").mkdir()
    for each in path.parent.glob("*.in*"):
        (folder / each.name).symlink_to(each)
    variables = os.environ | {"IS_PLAIN": "1", "OMP_NUM_THREADS": "1", "UCX_TLS": "self,sm"}
    subprocess.run([*launcher, sys.executable, path], cwd=folder, env=variables, check=True)
    return files_in(folder)


def in_a_job(path, meanwhile=lambda slurm: None):
    """Returns its output folder."""
    batch = Batch(path.parent)
    with ThreadPoolExecutor() as pool, Site() as slurm:
        slurm.start()
        command = [batch.script, path, batch.out, "--data", batch.data, "--stand-in"]
        words = "sbatch", "--wait", "--nodes=2", f"--output={batch.log}", *command
        job = pool.submit(slurm, *words)
        meanwhile(slurm)
        job.result()
    return batch.out


def files_in(folder):
    paths = (each for each in folder.rglob("*") if each.is_file() and not each.is_symlink())
    found = {str(each.relative_to(folder)): each.read_bytes() for each in paths}
    return {name: each for name, each in found.items() if ".before-step-" not in name}


def lines_of(out):
    return [*map(json.loads, (out / "results.jsonl").read_text().splitlines())]
