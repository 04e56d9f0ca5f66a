import lockstep

PROGRAM = """
import os, time
import numpy.random
import lockstep

@lockstep.task
def draw():
    os.makedirs(f"{folder}/{{os.getpid()}}", exist_ok=True)
    for _ in range(300):  # Until a third has come, or one on each node could take them all.
        time.sleep(0.2)
        if len(os.listdir("{folder}")) > 2:
            break
    return os.getpid(), numpy.random.random()

def analyse(step):
    step.publish("draws", step.gather(draw()))

program = lockstep.Program(simulate=lambda step: None, analyse=analyse, partitions={count}, steps=1)
"""


def draws(folder, cores):
    (folder / "program.py").write_text(PROGRAM.format(count=2 * cores, folder=folder / "workers"))
    options = {"nodes": 2, "cores": cores, "virtual_cores": True}
    [result] = lockstep.run(folder / "program.py", out=folder / "out", **options)
    return result["draws"]


def test_workers_do_not_repeat_each_others_unseeded_numbers(tmp_path):
    workers, numbers = zip(*draws(tmp_path, 2), strict=True)
    assert len(set(workers)) > 2
    assert len(set(numbers)) == 4


def test_more_workers_start_at_once_than_a_socket_holds_requests(tmp_path):
    workers, _ = zip(*draws(tmp_path, 400), strict=True)
    assert len(workers) == 800
