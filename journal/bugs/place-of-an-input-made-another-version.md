# The place of an input made another version of a program

**Found by** a model tester of sites.

**How it showed.** A sweep took its potential from LAMMPS's wheel. From a new virtual environment, its finished members were refused as "another version of this program".

**Cause.** A bundle's digest covers each file's place in the bundle, which follows its absolute path, and a pickle holds its inputs' names. Only a run file's own move was allowed for. The patch release of Python counted too.

**Fix.** Before two manifests are compared, the new one is given the places of the old (`bundle/relocation.py`). That needs nothing new in the old manifest, so finished runs of earlier releases are recognised. A pickle also gets a digest without its inputs' folders.
Inputs are paired by name and in order, so two that swap their contents still differ.
A run remembers its folders of `LAMMPS_POTENTIALS`. If a potential has left those, a file with its name and contents in today's folders stands for it.

Left: a finished object of 0.9.1 that holds an input's absolute path is not recognised once that input has moved.

**Test.** `tests/bundle/test_relocation.py`.
