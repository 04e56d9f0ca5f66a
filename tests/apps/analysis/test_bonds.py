"""Bonds are drawn where they are, whichever partitions have their atoms."""

import numpy as np
import pytest

import lockstep
from lockstep.apps.analysis.render import frame
from lockstep.apps.md import toolkit
from tests.apps.analysis.scenes import pixels_of

FROM_ABOVE = {
    "camera": {"azimuth": 0, "elevation": 90, "field_of_view": 0},
    "width": 250,
    "height": 250,
    "legend": False,
    "outline": False,
    "radius": 1,
}
PIXELS = 20  # In a unit of length, for a box of 10 with that radius on each side.


def draw(positions, bonded_to, grid=(1, 1, 1), tilts=(0, 0, 0), **keys):
    count = len(positions)
    system = toolkit.make_system(
        lengths=(10, 10, 10), tilts=tilts, atoms=count, grid=grid, cutoff=2.5, masses=(1, 1)
    )
    analysis = toolkit.make_analysis(system, ["bonded_to"], msd=False, **keys)
    arrays = {"positions": np.array(positions, float), "bonded_to": np.array(bonded_to)}
    arrays |= {"ids": np.arange(count), "types": np.arange(count, dtype=np.int32) % 2 + 1}

    def simulate(step):
        for name, values in arrays.items():
            step.save(name, values[step.partition :: step.partitions])

    program = lockstep.Program(
        simulate=simulate,
        analyse=lambda step: analysis.declare_anywhere(step, system, 0),
        partitions=system.grid.size,
        steps=1,
    )
    [result] = lockstep.run_inline(program)
    return result


def thickness(result, x):
    """Of what is drawn there."""
    return (pixels_of(result)[:, round(125 + (x - 5) * PIXELS)].min(axis=1) < 200).sum() / PIXELS


def test_a_bond_has_its_radius_and_the_colours_of_its_atoms_whichever_lists_it():
    pair, keys = [[2, 5, 4], [8, 5, 7]], FROM_ABOVE | {"bond_radius": 0.4, "longest_bond": 7}
    result = draw([[3, 5, 4], [7, 5, 7]], [[1], [-1]], type_colours=["red", "blue"], **keys)
    assert [thickness(result, x) for x in (1, 3, 4.5, 5, 5.5)] == [0, 2, 0.8, 0.8, 0.8]
    assert pixels_of(result)[125, [112, 138]].argmax(axis=1).tolist() == [0, 2]

    lists = [[1], [-1]], [[-1], [0]], [[1], [0]]
    results = [draw(pair, each, **keys) for each in lists]  # The shortest way is through a face.
    assert [thickness(results[0], x) for x in (0.5, 5, 9.5)] == [0.8, 0, 0.8]
    assert len({each["frame"] for each in results}) == 1
    assert "bonds_not_drawn" not in results[0]


def test_a_bond_to_a_hidden_atom_is_left_out_and_one_that_is_too_long_is_counted():
    pair = [[3, 5, 5], [7, 5, 5]], [[1], [-1]]
    assert thickness(draw(*pair, longest_bond=5, **FROM_ABOVE), 4.5) > 0
    assert thickness(draw(*pair, longest_bond=5, hide={"type": 2}, **FROM_ABOVE), 4.5) == 0
    assert draw(*pair, grid=(2, 1, 1), **FROM_ABOVE)["bonds_not_drawn"] == 1


@pytest.mark.parametrize(
    "keys", [{}, {"hide": {"z": [4, 6]}, "camera": {"field_of_view": 0}, "bond_radius": 0.3}]
)
def test_tangled_chains_give_one_frame_on_any_partitions(keys, monkeypatch):
    hops = np.random.default_rng(0).normal(0, 0.8, (600, 3))
    chain = hops.cumsum(axis=0), np.arange(-1, 599)[:, None]
    keys = keys | {"width": 320, "height": 240, "tilts": (4, -2, 3)}
    whole = draw(*chain, **keys)
    assert whole["bonds_not_drawn"] == (np.linalg.norm(hops[1:], axis=1) > 2.5).sum()
    monkeypatch.setattr(frame, "TASK_S", 1e-4)
    for grid in ((2, 1, 1), (4, 3, 3)):
        cut = draw(*chain, grid, **keys)
        assert (cut["frame"], cut["bonds_not_drawn"]) == (whole["frame"], whole["bonds_not_drawn"])


def test_bonds_cannot_be_asked_of_atoms_that_have_none():
    system = toolkit.make_system(lengths=(9, 9, 9), atoms=1, grid=(1, 1, 1), cutoff=2.5)
    with pytest.raises(lockstep.ProgramError, match="need atoms that have bonds"):
        toolkit.make_analysis(system, bond_radius=0.1)
