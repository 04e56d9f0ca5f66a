"""One core: each measurement of crystals and defects, beside OVITO on the whole system.

    python -m benchmarks.render.materials EARLIER.dump LATER.dump [--copies 2] [--only grains]

The dumps are of an fcc metal, such as those of examples/polycrystal with `dump_every`. Lockstep's
time is that of two steps in one process, less that of two steps without the measurement, halved.
"""

import dataclasses
import time

import click
import numpy as np

from lockstep.apps.analysis.materials import library
from tests.apps.analysis.materials.crystals import QUIET, by_ovito, follow, whole
from tests.apps.analysis.scenes import system_of

NEIGHBOURS = 3.1


def templates(now, _):
    found = by_ovito(now, "PolyhedralTemplateMatching", output_orientation=True, output_rmsd=True)
    counts = np.bincount(found.particles["Structure Type"], minlength=4).tolist()
    return {"templates": dict(zip(("other", "fcc", "hcp", "bcc"), counts, strict=True))}


def grains(now, _):
    templates(now, None)
    tree = library.load().modifiers.GrainSegmentationModifier.Algorithm.MinimumSpanningTree
    plain = {"handle_stacking_faults": False, "orphan_adoption": False}
    by_ovito(now, "GrainSegmentation", algorithm=tree, merging_threshold=2, **plain)
    return {"grain_sizes": [*now.tables["grains"]["Grain Size"]]}


def dislocations(now, _):
    found = by_ovito(now, "DislocationAnalysis").attributes
    return {"dislocation_length": found["DislocationAnalysis.total_line_length"]}


def surface(now, _):
    settings = {"radius": NEIGHBOURS, "smoothing_level": 0, "identify_regions": True}
    found = by_ovito(now, "ConstructSurface", **settings).attributes
    names = {"surface_area": "surface_area", "solid_volume": "filled_volume"}
    return {ours: found[f"ConstructSurfaceMesh.{theirs}"] for ours, theirs in names.items()}


def strain(now, then):
    found = by_ovito(now, "AtomicStrain", then, cutoff=NEIGHBOURS).particles
    return {"mean_shear_strain": found["Shear Strain"][...][found["Selection"][...] == 0].mean()}


def vacancies(now, then):
    mapping = library.load().modifiers.WignerSeitzAnalysisModifier.AffineMapping.ToReference
    found = by_ovito(now, "WignerSeitzAnalysis", then, affine_mapping=mapping).attributes
    return {"vacancies": found["WignerSeitz.vacancy_count"]}


def partial_rdf(now, _):
    by_ovito(now, "CoordinationAnalysis", cutoff=5.0, number_of_bins=100, partial=True)
    return {}


PEERS = (templates, grains, dislocations, surface, strain, vacancies, partial_rdf)
TABLES = {dislocations: {"dislocations": "fcc"}, partial_rdf: {"rdf_bins": 100}}


def read(paths):
    """The later atoms are put at their images nearest to the earlier, so that copies match."""
    then, now = (library.load().io.import_file(e, sort_particles=True).compute() for e in paths)
    edges = now.cell[:, :3].T
    moved = np.subtract(now.particles.positions, then.particles.positions)
    laps = np.rint(moved @ np.linalg.inv(edges))
    now.particles_.positions_[...] -= laps @ edges
    return then, now


def copied(data, copies):
    by_ovito(data, "Replicate", num_x=copies, num_y=copies, num_z=copies)
    cell, positions = np.array(data.cell), np.array(data.particles.positions)
    tilts = tuple(cell[[0, 0, 1], [1, 2, 2]].tolist())
    system = system_of(cell.diagonal(), (1, 1, 1), len(positions), cell[:, 3], ("1", "2"))
    return dataclasses.replace(system, units="metal", cutoff=5.0, tilts=tilts), positions


def timed(function, *arguments, **keys):
    began = time.process_time()
    return function(*arguments, **keys), time.process_time() - began


def compared(ours, theirs):
    if isinstance(ours, float):
        return f"{ours:.6g} against {theirs:.6g}"
    return "equal" if ours == theirs else f"{ours} AGAINST {theirs}"


@click.command(help=__doc__)
@click.argument("dumps", nargs=2)
@click.option("--copies", default=1, help="Along each axis.")
@click.option("--repeats", default=3)
@click.option("--only", multiple=True)
def main(dumps, copies, repeats, only):
    snapshots = [copied(each, copies) for each in read(dumps)]
    print(f"{snapshots[0][0].atoms:,} atoms")
    plain = QUIET | {"neighbour_distance": NEIGHBOURS, "dump_every": 0}
    without = min(timed(follow, snapshots, **plain)[1] for _ in range(2))
    for peer in (each for each in PEERS if not only or each.__name__ in only):
        table, times = plain | {peer.__name__: True} | TABLES.get(peer, {}), []
        for _ in range(repeats):
            (_, ours), seconds = timed(follow, snapshots, **table)
            theirs, their_seconds = timed(peer, *(whole(*each) for each in snapshots[::-1]))
            times.append(f"{(seconds - without) / 2:.2f}/{their_seconds:.2f}")
        verdicts = (f"{name} {compared(ours[name], each)}" for name, each in theirs.items())
        print(f"{peer.__name__}: seconds, ours/OVITO's", *times, "|", *verdicts, flush=True)


if __name__ == "__main__":
    main()
