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

## What the first version missed

- **Files.** A snapshot keeps only the outputs that the rest of the script can name. An added `is_file` of an earlier restart file gave 0, and an added `read_restart` failed the script for good. A snapshot now lists the names that it has dropped, and such an edit is refused. Keeping every restart and data file would enlarge all states for a rare edit. Comparing the old and new scripts' patterns needs no list, but would refuse files that are still to be written.
- **A replay read the edited file** at each `include` or `jump`, and noted that as its past. A changed `print` within a loop was accepted. The cursor now holds all editable scripts, and only taking on an edit replaces them.

A wrong guess: that a second stop could replay an edit's steps from the state before it. It cannot, since a new schedule knows no cost of a state yet, and so saves one in its first step. A test now holds that.

## Next steps

- A script that `md` runs cannot be edited, nor can the values in `[variables]`, nor a run whose length is a variable.

## Edits that change how LAMMPS was started

An edit that adds `compute reaxff/atom` meets a state without ReaxFF's lists. A run fills them, and [other commands are refused until then](bugs/added-compute-reads-no-bonds.md).
An edit that adds the first `/omp` style fails its step with LAMMPS's own error, since that package must precede the box, and can be corrected. That was judged from the code.
