# A script went on with the atoms that a wrong kernel had left

A review of 0.10.0 found that LAMMPS's style took over after a failed check, while up to 10,000 timesteps before it stayed published, and that a run's end was never checked. A check also passed if LAMMPS's own numbers were not finite.

Each step's last timestep is now checked, and a step that fails is computed again by LAMMPS's code before it is saved. [The design](../checking-a-scripts-kernels.md) has the costs.

Test: `test_no_step_keeps_the_work_of_a_kernel_that_differs`.
