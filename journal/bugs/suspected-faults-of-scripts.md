# Three suspected faults of scripts, and a trial of the readers

Each came from a reading of the code. None led to a change of the code.

| Suspected | Outcome |
|---|---|
| The column of `fix temp/rescale` is left out between its periods. | It is, as the manual says: LAMMPS gives a fix's value only at multiples of its period. With a period of 20, timesteps 10 and 30 lacked that column, and had `Temp` and `Ecouple`. |
| An edit that adds an `/omp` style goes unnoticed. | The script fails at that line with LAMMPS's own error, which asks for `package omp`. An added `compute reaxff/atom` was not tried. |
| `export` omits what commands after the last run do to the atoms. | By the code it does: it writes the atoms that the step has measured and drawn. Saving a later state would make the data file disagree with the step's values, its frame and an exported dump. The manual now says which state it is. |

The readers gave the right positions and counts of types for 23 files as ASE, OVITO and LAMMPS write them: data files in three styles, with labels and without masses, dumps with labels, elements, scaled positions or an empty first frame, and XYZ files.
