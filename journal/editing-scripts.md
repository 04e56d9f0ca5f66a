# Editing a script between two resumes

A longer `run`, a corrected later stage or an added `write_data` was refused, since the run's identity had a digest of the whole script. Users began again.

| Option | Outcome |
|---|---|
| An identity entry `from step N` for each stretch of lines, as `md` has for stages | Not built. The step of a line is not known where a result decides a script's length, and commands after the last run move to a later step as soon as a stage follows them. |
| The saved state notes which lines have run, and judges the new script | Chosen. It is exact for loops and includes. Its cost is that most refusals come at the first step, and not when the run is submitted. |

The lines before the first run are also in the identity, so the commonest mistake, another temperature, is refused at once. A gang takes on an edit only after its replay.

## A longer run

The first version raised the last timestep of the run in progress, since each step issues the `run` command anew. The atoms equalled LAMMPS's, but **a dump lacked a frame**.
The likely cause is that the set-up plans the next restart file for one timestep after the run's end, and LAMMPS's next output then stays there.
So a longer run is the old one and then a further one, with a set-up of its own.

A ramp would then happen twice. Running two timesteps with either length does not find every ramp: `fix deform 50` acts in neither. So `ramps.py` lists the fixes that are known to have none, and any other refuses the change.

## Next steps

- A script that `md` runs cannot be edited, nor can the values in `[variables]`, nor a run whose length is a variable.
- A script that has failed has no state. To correct it, a run must go back to the step before.
