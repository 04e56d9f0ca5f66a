"""Gives the MPI program in spots.c frames, saving and recovery.

mpicc -O2 -I"$(python -c 'import lockstep; print(lockstep.include_folder())')" spots.c -o spots
lockstep run spots.py --out out/spots
"""

from picture import analyse

import lockstep

SPOTS = lockstep.input_file("spots")  # It travels to the nodes with the run.

program = lockstep.Program(
    simulate=lockstep.Gang(lambda rank: rank.execute([SPOTS])),
    analyse=analyse,
    partitions=lockstep.rank_count(at_most=48),
    steps=60,
)
