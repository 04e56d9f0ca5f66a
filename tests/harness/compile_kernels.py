"""Fills the cache of compiled code, so that no test compiles while its clock runs."""

import contextlib
import importlib
import io
import multiprocessing
import re
import tempfile
from pathlib import Path

from lockstep import apps
from lockstep.apps.kernels import compiling, exact_numpy
from lockstep.apps.kernels.kernel import Kernel
from lockstep.bundle import loading

# Some kernels get their types only from the program that calls them.
_MD = 'app = "md"\nsteps = 1\nlattice = { cells = 6, density = 0.8 }\n'
_NPT = """thermostat = { kind = "nose-hoover", temperature = 1, damping = 0.1 }
barostat = { pressure = 0, damping = 1 }
"""
_ADAPTER = """app = "md"
steps = 1
lattice = { cells = 6, constant = 3.6 }
pair_style = "eam"
pair_coeff = "* * Cu_u3.eam"
"""
_PLUGIN = 'app = "lammps"\ninput = "in.copper"\nranks = 1\n'
_SCRIPT = """units metal
lattice fcc 3.6
region box block 0 4 0 4 0 4
create_box 1 box
create_atoms 1 box
pair_style eam
pair_coeff * * Cu_u3.eam
run 1
"""
_MEASURES = """[analysis]
structures = true
partial_rdf = true
strain = true
rdf_distance = 5
colour = "centrosymmetry"
"""


def all_kernels():
    top = Path(apps.__file__).parent
    files = (each for each in top.rglob("*.py") if re.search(r"@Kernel|Kernel\(", each.read_text()))
    names = (".".join(each.relative_to(top).with_suffix("").parts) for each in sorted(files))
    modules = [importlib.import_module(f"{apps.__name__}.{name}") for name in names]
    values = (value for module in modules for value in vars(module).values())
    compiling.warm_up(*{each.load: None for each in values if isinstance(each, Kernel)})


def program(text):
    with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stderr(io.StringIO()):
        (path := Path(folder, "run.toml")).write_text(text)
        path.with_name("in.copper").write_text(_SCRIPT)
        loading.load(path).warm_up()


def main():
    jobs = [(program, [_MD + more]) for more in ("", _NPT, _MEASURES)]
    jobs += [(program, [_ADAPTER]), (program, [_PLUGIN])]  # Or many tests would, all at once.
    jobs += [(all_kernels, []), (exact_numpy._loops, [])]
    processes = [multiprocessing.Process(target=job, args=given) for job, given in jobs]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
    return any(process.exitcode for process in processes)


if __name__ == "__main__":
    raise SystemExit(main())
