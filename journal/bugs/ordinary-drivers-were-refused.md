# Ordinary drivers failed

- **Found by** a test of the allowed versions, a user's trial, and an independent test of drivers.
- **It showed** on Python 3.13 and later, with `cmd = lmp.command`, with `ase.db`, with `publish(msd=...)`, in an export of a restart file, and as an `ImportError` with ASE 3.22.
- **Cause.** `f_locals` is no dict from 3.13 on. A bound method took the engine into the pickle. `ase.db` leaves its connection to the garbage collector. The others were never provided for.
- **Fix.** Each works, and ASE before 3.23 is refused by name. Each step now collects garbage, and one of LAMMPS writes a restart file.
- **Test.** The generated drivers, `test_published_numbers.py` and `test_files_of_drivers.py`. None of these runs on a later Python by itself.
