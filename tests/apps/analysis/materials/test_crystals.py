"""Templates, grains, surfaces and dislocations, against OVITO on the whole system."""

import dataclasses
import json

import numpy as np
import pytest

from lockstep.apps.analysis.materials import library, rotations, survey, templates
from tests.apps.analysis.materials.crystals import (
    BOXES,
    QUIET,
    by_ovito,
    columns,
    crystal,
    divided,
    polycrystal,
    whole,
    with_loops,
)
from tests.apps.analysis.scenes import analyse, pixels_of, system_of

CASES = [*(("fcc", box) for box in BOXES), ("bcc", "tilted"), ("hcp", "open")]
CASES += [("cubic_diamond", "upright")]


@pytest.mark.parametrize(("lattice", "box"), CASES)
def test_templates_and_grains_are_those_of_the_whole_system(lattice, box, small_tiles):
    system, atoms = polycrystal(22, lattice, noise=0.01, **BOXES[box])
    names = sorted({"fcc", "hcp", "bcc", lattice})
    wanted = ["id", "rmsd", "grain", *(f"orientation[{n}]" for n in range(1, 5))]
    settings = {"templates": names, "grains": True, "dump_every": 1, "dump_columns": wanted}
    found = analyse(divided(system, (3, 1, 2)), atoms, **QUIET, **settings)

    modifiers, data = library.load().modifiers, whole(system, atoms)
    matching = modifiers.PolyhedralTemplateMatchingModifier(
        output_orientation=True, output_rmsd=True
    )
    matching.structures[6].enabled = lattice == "cubic_diamond"
    data.apply(matching)
    for name in [*names, "other"]:
        count = data.attributes[f"PolyhedralTemplateMatching.counts.{name.upper()}"]
        assert found["templates"][name] == count
    ours, fits = columns(found), np.asarray(data.particles["Structure Type"]) > 0
    assert np.isnan(ours[~fits, 0]).all()
    np.testing.assert_allclose(ours[fits, 0], data.particles["RMSD"][fits], atol=1e-6)
    np.testing.assert_allclose(ours[fits, 2:], data.particles["Orientation"][fits], atol=1e-5)

    tree = modifiers.GrainSegmentationModifier.Algorithm.MinimumSpanningTree
    plain = {"handle_stacking_faults": False, "orphan_adoption": False}
    by_ovito(data, "GrainSegmentation", algorithm=tree, merging_threshold=2, **plain)
    grains = data.tables["grains"]
    assert found["grains"] >= 4
    assert found["grain_sizes"] == [*grains["Grain Size"]]
    assert (ours[:, 1] == np.asarray(data.particles["Grain"]) + 1).all()
    means, theirs = np.array(found["grain_orientations"]), np.array(grains["Orientation"], float)
    kinds = np.array([*map(templates.NAMES.index, found["grain_templates"])])
    assert rotations.nearest_equivalents(means, theirs, kinds) == pytest.approx(theirs, abs=2e-3)


@pytest.mark.parametrize("noise", [0, 0.04])
@pytest.mark.parametrize("box", BOXES)
def test_surface_and_porosity_are_those_of_the_whole_system(box, noise, small_tiles):
    system, atoms = system_of(24, atoms=10_000, **BOXES[box]), crystal(15)
    atoms = atoms[np.sin(atoms * np.pi / 6).sum(axis=1) < 0.8]
    atoms = np.random.default_rng(0).normal(system.prism.tilted(atoms + 0.2), noise)
    found = analyse(divided(system, (2, 2, 1)), atoms, **QUIET, surface=True)
    settings = {"radius": 1.5, "smoothing_level": 0, "identify_regions": True}
    theirs = by_ovito(whole(system, atoms), "ConstructSurface", **settings).attributes
    solid = theirs["ConstructSurfaceMesh.filled_volume"]
    assert found["surface_area"] == pytest.approx(theirs["ConstructSurfaceMesh.surface_area"], 1e-3)
    assert found["solid_volume"] == pytest.approx(solid, 1e-3)
    assert found["porosity"] == pytest.approx(1 - solid / 24**3, 1e-3)


@pytest.mark.parametrize(("count", "porosity"), [(256, 0), (3, 1)])
def test_a_full_box_and_an_empty_one_have_no_surface(count, porosity):
    settings = {"surface": True, "grains": True, "dislocations": "fcc"}
    found = analyse(system_of(6.4, (2, 1, 1), count), crystal(4)[:count], **settings)
    assert (found["surface_area"], found["porosity"]) == (0, porosity)
    assert (found["grains"], found["dislocation_length"]) == (1 - porosity, 0)


def lengths_by_ovito(system, atoms, lattice):
    kinds = library.load().modifiers.DislocationAnalysisModifier.Lattice
    kind = kinds.CubicDiamond if lattice == "cubic_diamond" else getattr(kinds, lattice.upper())
    data = by_ovito(whole(system, atoms), "DislocationAnalysis", input_crystal_structure=kind)
    start = "DislocationAnalysis.length."
    named = {k.removeprefix(start): v for k, v in data.attributes.items() if k.startswith(start)}
    return named, len(data.dislocations.lines)


@pytest.mark.parametrize(("lattice", "box"), CASES)
def test_dislocations_are_as_long_as_in_the_whole_system(lattice, box, small_tiles):
    system, atoms = with_loops(32, lattice, **BOXES[box])
    found = analyse(divided(system, (1, 3, 1)), atoms, **QUIET, dislocations=lattice)
    theirs, _ = lengths_by_ovito(system, atoms, lattice)
    total = sum(theirs.values())
    assert total > 200
    assert found["dislocation_length"] == pytest.approx(total, 0.02)
    assert found["dislocation_lengths"] == pytest.approx(theirs, abs=0.02 * total)
    assert found["dislocation_density"] == pytest.approx(total / np.prod(system.lengths), 0.02)


def test_one_tile_has_exactly_the_lines_of_the_whole_system():
    system, atoms = with_loops(20, **BOXES["tilted"])
    found = analyse(divided(system, (2, 2, 1)), atoms, **QUIET, dislocations="fcc")
    theirs, count = lengths_by_ovito(system, atoms, "fcc")
    assert found["dislocation_lengths"] == pytest.approx(theirs)
    assert len(json.loads(bytes(found["dislocation_lines"]))) == count > 3


@pytest.mark.parametrize(
    ("offset", "cells"), [(0, 3), (-1.3, 24), (-0.6, 24), (-0.2, 24), (0.6, 24)]
)
def test_a_line_along_the_faces_of_tiles_counts_once(offset, cells, small_tiles):
    """A screw dislocation runs along z, near the edge at which four tiles meet."""
    atoms = crystal((26, 26, cells), "bcc")
    x, y, _ = (atoms - (13 * 1.27 + offset)).T
    atoms[:, 2] += 1.27 * np.arctan2(y, x + 0.1) / (2 * np.pi)
    system = system_of(np.multiply((26, 26, cells), 1.27), atoms=len(atoms), boundary="ffp")
    found = analyse(system, atoms, **QUIET, dislocations="bcc")
    [line] = json.loads(bytes(found["dislocation_lines"]))
    assert line["family"] == "<100>"
    assert line["length"] == pytest.approx(cells * 1.27, 0.02)
    rise = np.subtract(line["points"][-1], line["points"][0])
    assert np.abs(rise) == pytest.approx([0, 0, cells * 1.27], abs=1e-6)
    assert np.abs(line["burgers_vector_in_box"]) == pytest.approx([0, 0, 1.27], abs=0.1)


def test_lengths_may_be_in_metres():
    system, atoms = with_loops(16, loops=2)
    atoms = atoms[np.linalg.norm(atoms - 4, axis=1) > 3]

    def measure(unit):
        lengths = tuple(each * unit for each in system.lengths)
        scaled = dataclasses.replace(system, lengths=lengths, cutoff=2.5 * unit)
        settings = {"grains": True, "surface": True, "dislocations": "fcc"}
        found = analyse(scaled, atoms * unit, **QUIET, **settings, neighbour_distance=1.4 * unit)
        area, length = found["surface_area"] / unit**2, found["dislocation_length"] / unit
        return [found["grain_sizes"][0], area, length]

    assert min(usual := measure(1.0)) > 10
    assert measure(2.3e-10) == pytest.approx(usual, 0.02)


def test_no_result_depends_on_the_partitions(small_tiles, monkeypatch):
    monkeypatch.setattr(survey, "TILE_ATOMS", (4500, 4500))
    system, atoms = with_loops(26, names=("A", "B"), **BOXES["tilted"])
    later = np.random.default_rng(0).normal(atoms, 0.02)
    views = {name: {"colour": name} for name in ("grain", "orientation", "shear_strain")}
    views["lines"] = {"colour": "template", "show": {"template": "hcp"}}
    settings = dict.fromkeys(("grains", "surface", "strain", "vacancies", "partial_rdf"), True)
    settings |= {"dislocations": "fcc", "views": views, "width": 320, "height": 240}
    one, many = (
        analyse(divided(system, grid), atoms, later, **settings)[1]
        for grid in [(1, 1, 1), (2, 3, 2)]
    )
    np.testing.assert_equal(one, many)
    red, green, blue = np.moveaxis(pixels_of({"frame": one["lines.frame"]}), -1, 0)[:3]
    assert ((blue > 2 * red) & (blue > 2 * green)).sum() > 100  # Perfect dislocations.
