#!/bin/bash
# Usage: sbatch [--nodes N --time T ...] THIS_SCRIPT FILE OUT [--data DIR] [--interface ib0] ...
#
# Runs FILE on the allocation, and writes its results to OUT, a folder that all hosts share.
# It writes checkpoints to OUT.checkpoints while it runs, and one more before the time limit.
# The same command, or a requeue, goes on from the newest, on any hosts and any number of them,
# or from later steps on its hosts' disks. After a kill, it may wait for the hosts with those.
#
#SBATCH --job-name=lockstep
#SBATCH --nodes=2
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append

export PATH  # With --export=NONE, only the shell has one.

# Slurm sends a job's signals to this process alone, so Lockstep must take its place.
exec @LOCKSTEP@ cluster job "$@"
