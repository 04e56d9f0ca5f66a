import lockstep

PROGRAM = """
from concurrent.futures import ThreadPoolExecutor
import lockstep

def fill(number):
    array = lockstep.empty(40_000 + 1_000 * number)
    array[:] = number
    lockstep.progress(0.01)
    return array

@lockstep.task
def mixed_up():
    with ThreadPoolExecutor(8) as pool:
        arrays = list(pool.map(fill, range(64)))
    return [number for number, array in enumerate(arrays) if (array != number).any()]

def analyse(step):
    step.publish("mixed up", step.gather(mixed_up()))

program = lockstep.Program(simulate=lambda step: None, analyse=analyse, partitions=2, steps=1)
"""


def test_each_thread_gets_shared_memory_of_its_own(tmp_path):
    (tmp_path / "program.py").write_text(PROGRAM)
    options = {"nodes": 2, "cores": 1, "virtual_cores": True}
    [result] = lockstep.run(tmp_path / "program.py", out=tmp_path / "out", **options)
    assert result["mixed up"] == [[], []]
