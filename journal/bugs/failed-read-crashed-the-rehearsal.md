# A failed `read_restart` crashed the rehearsal

An independent test of scripts wrote a tilted crystal to a restart file and read it back. In the rehearsal its atoms still lie on the faces, where LAMMPS loses some, and the half-read system crashed the next set-up. A failed `read_restart`, `read_data` or `read_dump` is now undone, as a failed `fix` is.

Test: "atoms on the faces of a tilted box" in `test_lammps_rehearsal.py`.
