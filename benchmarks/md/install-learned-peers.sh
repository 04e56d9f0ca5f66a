#!/bin/sh
# Installs conda-forge's LAMMPS, with `pace` and `mlip`, and builds nep-adapters for this CPU.
set -eu
prefix=${1:?usage: install-learned-peers.sh PREFIX}
micromamba create -q -y -p "$prefix" --override-channels -c conda-forge 'lammps=2025.07.22=cpu*nompi*' pip
NEP_CUDA=0 "$prefix/bin/python" -m pip install -q ase nep-adapters --no-binary nep-adapters \
    -C cmake.define.NEP_ADAPTERS_CPU_ENABLE_NATIVE_ARCH=ON
