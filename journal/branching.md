# Branching and extending

## The problem

A script's snapshot gave only a data file, which loses the thermostat's and the barostat's state. A script that `md` ran could not go from `run 1000` to `run 2000`.

## Branching

| Design | For | Against |
|---|---|---|
| Fork the memory image into a new folder, and treat the branch as an edit | It is exact. | It ties the branch to one build and one number of ranks. And a new temperature needs a new `fix`, which in LAMMPS begins at rest unless a restart file has its state. |
| **Export a restart file** | Every user of LAMMPS knows it, and plain LAMMPS reads it. | It has only what LAMMPS's restart files have. |

Only the second was built.

- Each rank writes its part whenever a step saves its image, and undoes what that changes. Systems with bonds already did so. Making it at the export would need as many ranks again.
- The export joins the parts as bytes. Reading and writing them with LAMMPS would drop the state of every fix that is not defined at that time.
- For `md`, LAMMPS writes the atoms and groups, and the states of the fixes are put into that file. `md`'s equations are LAMMPS's, so its variables map one to one. Plain LAMMPS then repeats 20 further timesteps to 1e-7.
- That file names a pair style that stores nothing. So LAMMPS refuses to run until the script gives its own. Without any, it would run an ideal gas in silence.
- A run file's branch takes the same variables with `keep_state`, which already meant that between stages.

## Extending under `md`

The identity notes how many lines each edition had, and their digest without the last run's number. A longer run becomes a further run, as on ranks. So `md` translates a script that begins with every earlier edition, and their steps keep their meaning.

What added lines write before their first `run`, such as the log's echo, goes with that run's first timestep, since the step before is published. Lines that would write atoms or results there are refused.

## What is left

- A script that reads a restart file and has a Nose-Hoover fix stays on LAMMPS's ranks.
- Added lines cannot use a group of the set-up that no earlier run used, since `md` keeps only those.
