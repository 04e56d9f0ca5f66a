"""One core: crystal structure and centrosymmetry, beside LAMMPS's computes.

    python -m benchmarks.render.structure

Both get the same shaken periodic crystal, and both times include finding the neighbours. LAMMPS's
pair cutoff is the shortest that each compute allows, and it has no skin.
"""

import statistics
import time

import click
import numpy as np
from ase.build import bulk

from lockstep.apps.analysis import AnalysisSettings, halo
from lockstep.apps.analysis.measures import structure
from lockstep.apps.analysis.measures.centrosymmetry import centrosymmetry_of
from lockstep.apps.analysis.settings import Distances
from lockstep.apps.lammps import library
from tests.apps.analysis.scenes import system_of

SCENES = {  # A lattice whose nearest neighbours are 1.1 apart, its shaking, and cna/atom's cutoff.
    "fcc": ("fcc", 1.1 * 2**0.5, 0.03, 1.33),
    "bcc": ("bcc", 1.1 * 2 / 3**0.5, 0.02, 1.53),
    "disordered": ("fcc", 1.1 * 2**0.5, 0.2, 1.33),
}


def timed(function, repeats):
    times = []
    for _ in range(repeats + 1):
        began = time.process_time()
        result = function()
        times.append(time.process_time() - began)
    return result, times[1:]


def on_lammps(compute, cutoff, positions, lengths, repeats):
    lammps, count = library.load(), len(positions)
    with lammps.lammps(cmdargs=["-screen", "none", "-log", "none"]) as instance:
        box = " ".join(f"0 {each}" for each in lengths)
        instance.commands_list(["atom_modify map yes", f"region b block {box}", "create_box 1 b"])
        instance.create_atoms(
            count, [*range(1, count + 1)], [1] * count, positions.ravel().tolist()
        )
        instance.commands_list(["mass 1 1", f"pair_style zero {cutoff}", "pair_coeff * *"])
        instance.commands_list(["neighbor 0 bin", f"compute c all {compute}"])
        times = []
        for _ in range(repeats):
            instance.command("run 1 post no")
            began = time.process_time()
            values = instance.numpy.extract_compute("c", lammps.LMP_STYLE_ATOM, 1)[:count].copy()
            times.append(time.process_time() - began)
        return values[np.argsort(instance.numpy.extract_atom("id")[:count])], times


def compare(name, cells, repeats):
    kind, constant, shake, cutoff = SCENES[name]
    atoms = bulk("Cu", kind, a=constant, cubic=True) * cells
    lengths, count = atoms.cell.lengths(), len(atoms)
    positions = (atoms.positions + np.random.default_rng(0).normal(0, shake, (count, 3))) % lengths
    system = system_of(lengths, atoms=count)
    reach, types = Distances(system, AnalysisSettings()).structure(system), np.ones(count, np.int32)

    def near():
        border, _ = halo.find_border(positions, types, system.prism, halo.core_of(system, 0, reach))
        return positions, halo.collect_halo([border], halo.Around(system.grid, 0)), system.prism

    def identify():
        _, ghosts, prism = near()
        rows = halo.find_border(positions, types, system.prism, halo.core_of(system, 0, reach))[1]
        *found, arms = structure.identify(positions, ghosts, prism, rows, reach)
        return structure.add_diamond(*found, ghosts, [arms])[0]

    for compute, distance, ours in [
        (f"cna/atom {cutoff}", cutoff, identify),
        ("centro/atom 12", reach, lambda: centrosymmetry_of(*near(), reach, 12)),
    ]:
        found, our_s = timed(ours, repeats)
        theirs, their_s = on_lammps(compute, distance, positions, lengths, repeats)
        same = np.isclose(np.nan_to_num(found), theirs % 5 if "cna" in compute else theirs).mean()
        a, b = (1e6 * statistics.median(each) / count for each in (our_s, their_s))
        print(
            f"{name} ({count:,}) | {compute} | {a:.2f} µs an atom, worst "
            f"{1e6 * max(our_s) / count:.2f} | LAMMPS {b:.2f} | {b / a:.1f}x | {same:.2%} agree"
        )


@click.command(help=__doc__)
@click.option("--cells", default=24, show_default=True)
@click.option("--repeats", default=7, show_default=True)
def main(cells: int, repeats: int) -> None:
    for name in SCENES:
        compare(name, cells, repeats)


if __name__ == "__main__":
    main()
