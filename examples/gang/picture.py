"""The analysis of both versions of the spots: a frame, and the area that they cover."""

import numpy as np

import lockstep


@lockstep.task
def paint(field):
    return (np.clip(field[..., 1:] * [3.5, 2.2, 0.8], 0, 1) * 255).astype(np.uint8)


@lockstep.task
def covered(field):
    return int((field[..., 1] > 0.2).sum())


def analyse(step):
    field = step.snapshot("field")
    step.publish("image", lockstep.task(np.concatenate)(step.gather(paint(field))))
    step.publish("covered", step.allsum([covered(field)]))
