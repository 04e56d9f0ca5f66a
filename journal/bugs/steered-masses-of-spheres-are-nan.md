# Steering to `mass` gave NaN for a script's spheres

- **Found by** an independent test of steering.
- **It showed** as NaN for every mass and kinetic energy, with `atom_style sphere`.
- **Cause.** The atoms' own masses were handed on only if the unsteered analysis needed them.
- **Fix.** They always are.
- **Test.** `test_steering_gets_the_masses_of_a_scripts_spheres` in `tests/apps/analysis/test_invariance.py`.
