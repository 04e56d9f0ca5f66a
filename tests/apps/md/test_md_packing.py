"""Messages between domains are packed, and no bit of them is lost."""

import numpy as np
import pytest

from lockstep.apps.kernels.kernel import Kernel, Out2
from lockstep.apps.md.timestep import packing, placement
from lockstep.apps.md.timestep.tile import FROM, SENT, STRIPES, TO
from tests.apps.md.harness import run, with_depths
from tests.apps.md.test_md_timestep import MELT

ODD = [0.0, -0.0, np.inf, -np.inf, np.nan, 5e-324, 1e308, 2.0**127, 2.0**128, 2.0**-128, 2.0**-129]


@Kernel
def there_and_back(rows: Out2, wire: Out2, found: Out2) -> tuple[int, int]:
    packing.pack(rows, wire)
    packing.unpack(wire, found)
    return packing.words(wire), packing.words_max(len(rows), rows.shape[1])


@pytest.mark.parametrize("width", [1, 4, 11])
def test_any_numbers_come_back_bit_for_bit(width):
    random = np.random.default_rng(width)
    for bits in range(1, 65):
        for count in (0, 1, 15, 16, 17, 100):
            shape = count, width
            whole = random.integers(-(2 ** (bits - 1)), 2 ** (bits - 1), shape)
            on_grid = whole * 2.0 ** random.integers(-140, 140) * (random.random(shape) < 0.7)
            odd = np.where(random.random(shape) < 0.2, random.choice(ODD, shape), on_grid + 0)
            for rows in (on_grid + 0, odd, whole.view(float), random.choice(ODD, shape)):
                wire, found = np.full((2000, 1), 7.0), np.full((count + 1, width), 7.0)
                words, most = there_and_back(rows, wire, found[:count])
                assert found[:count].tobytes() == rows.tobytes()
                assert words < most
                assert (wire[most:] == 7).all()
                assert (found[count] == 7).all()


def test_forces_travel_in_half_their_bytes(tmp_path, monkeypatch):
    def noting(self):
        tile = self.domain.tile
        stripes = tile.stripes[: tile.state[STRIPES]]
        rows = (stripes[:, TO] - stripes[:, FROM]).sum()
        (tmp_path / f"bytes {self.domain.number}").write_text(str(stripes[:, SENT].sum() / rows))

    monkeypatch.setattr(placement.Placement, "renew_keys", noting)
    with_depths(monkeypatch, 0)
    run(tmp_path, (2, 1), **MELT, timesteps_per_step=130)
    assert [4 < float(each.read_text()) < 16 for each in tmp_path.glob("bytes *")] == [True] * 2
