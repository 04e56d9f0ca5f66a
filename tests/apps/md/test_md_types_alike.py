"""A potential that knows no types gives a mixture of equal masses the numbers of one element."""

import pytest

import lockstep

RUN = """app = "md"
steps = 1
timesteps_per_step = 5
initial_temperature = 0
lattice = {{ kind = "fcc", cells = 4, density = 0.8, fractions = {fractions} }}
potential = {{ name = "stillinger_weber" }}
analysis = {{ frame_every = 0 }}
"""


@pytest.mark.parametrize("types", [2, 8])
def test_the_bundled_stillinger_weber_serves_any_number_of_types(tmp_path, types):
    def numbers(count):
        (file := tmp_path / f"{count}.toml").write_text(RUN.format(fractions=[1 / count] * count))
        [result] = lockstep.run_inline(file)
        return result["potential_energy"], result["pressure"]

    assert numbers(types) == numbers(1)
