# A NetCDF dump failed its script on several ranks

Once every script's step had a restart file, LAMMPS set itself up for each, and so opened its dumps again. Such a file is sent to `/dev/null`, which NetCDF cannot open. On one rank the step only lacked its restart file. On several, the error ended the script.

Lending NetCDF the true file for reading mended that, but not a dump that has no frame yet: plain LAMMPS also fails if it sets one up twice. So a hook now skips `Output::init` during Lockstep's own `write_restart` and `write_data`, which need nothing of it.
