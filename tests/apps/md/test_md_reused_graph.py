"""A cluster reuses the graph of md's analysis, and an inline run declares it in every step."""

import lockstep
from benchmarks.gang import gaps
from benchmarks.md.studies import STUDIES


def test_a_reused_analysis_gives_each_step_its_own_clock_and_frame(tmp_path):
    STUDIES["lj"].write(tmp_path, 1000, 1, [], steps=10, step_s=0.2)
    (tmp_path / "own.py").write_text(
        "def clock(step, timestep):\n    return {'own': [step, timestep]}\n"
    )
    path = tmp_path / "run.toml"
    keys = 'width = 200, height = 150, frame_every = 1, dump_every = 7, measure = "own.py:clock"'
    path.write_text(path.read_text().replace("width = 640, height = 360", keys))
    out = tmp_path / "out"
    lines = [
        *lockstep.run(
            path, out=out, nodes=2, cores=1, policy="lend", virtual_cores=True, trace=True
        )
    ]
    assert lines == [*lockstep.run_inline(path)]
    unfolded = {each["args"]["step"] for each in gaps.trace(out) if each["name"] == "unfold"}
    assert 7 in unfolded and len(unfolded) < len(lines)
