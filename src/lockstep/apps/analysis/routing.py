"""Sends rows of arrays from any partition to any other.

A message for each pair of partitions would be too many. So a row travels in hops, one for each
digit of how many partitions lie between it and its home, as in Bruck's all-to-all exchange.
"""

from typing import Any, NamedTuple

import numpy as np

import lockstep
from lockstep.apps.kernels.kernel import Array

Arrays = dict[str, Array]

RADIX = 8


class Parcel(NamedTuple):
    homes: Array  # The partition that each row is for.
    arrays: Arrays


def route(step: lockstep.Step, parcel: Any) -> list[Any]:
    """From a block of this partition's parcel to those that are for it, which a task can `join`."""
    here, count, stride = step.partition, step.partitions, 1
    arrived: list[Any] = []
    travelling = [parcel]
    while stride < count:
        hops = range(stride, min(RADIX * stride, count), stride)
        at_home, waiting, *leaving = sort_parcels.options(outputs=len(hops) + 2)(
            travelling, here, count, stride, len(hops)
        )
        arrived, travelling = [*arrived, at_home], [waiting]
        for hop, each in zip(hops, leaving, strict=True):
            to, source = (here + hop) % count, (here - hop) % count
            travelling += step.exchange(each, to=[to], sources=[source])
        stride *= RADIX
    return arrived + travelling


def join(parcels: list[Parcel]) -> Parcel:
    # An empty array may have any type, which must not change that of the others.
    first, *others = filled = [each for each in parcels if len(each.homes)] or parcels[:1]
    if not others:
        return first
    arrays = {name: np.concatenate([each.arrays[name] for each in filled]) for name in first.arrays}
    return Parcel(np.concatenate([each.homes for each in filled]), arrays)


def take(arrays: Arrays, rows: Array) -> Arrays:
    return {name: each.take(rows, axis=0) for name, each in arrays.items()}


@lockstep.task
def sort_parcels(
    parcels: list[Parcel], here: int, count: int, stride: int, hops: int
) -> list[Parcel]:
    """The rows that are at home, and then those for each digit from 0 on."""
    homes, arrays = join(parcels)
    ways = np.where(homes == here, 0, (homes - here) % count // stride % RADIX + 1)
    chosen = (np.flatnonzero(ways == way) for way in range(hops + 2))
    return [Parcel(homes[rows], take(arrays, rows)) for rows in chosen]
