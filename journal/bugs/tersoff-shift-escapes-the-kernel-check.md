# A kernel dropped Tersoff's `shift`

- **Found by** a model tester of `md`.
- **It showed** as -1.5 GPa where LAMMPS has -36.9, in a hybrid style of five types.
- **Cause.** Kernels ignored keywords and left them to a check whose samples lacked that pair of types.
- **Fix.** A kernel is used only without keywords, and is compared by itself on clusters with every pair of types.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
