# A dump of a selection can outgrow the result (open)

- **Found by** a model that read the project's records.
- **It shows** as a stop in the first step whose selected atoms take over 512 MiB of text. Nothing is lost: the run resumes with a narrower selection or fewer columns, and `export` writes all atoms of the stopped snapshot.
- **Cause.** A result is one block, which one task packs and two keepers hold in memory. How many atoms a selection will leave is not known at the start.
- **Fix.** None was built. No encoding fits every selection, since a position and a velocity with every digit take 48 bytes, and 512 MiB hold 11 million of those. Spreading a dump over later results fails at the last step, and piles up without bound if every step dumps. Going on without the dump would lose it, since the snapshot is then deleted. Refusing every selection that could outgrow the result would end dumps of large systems.
  Compressing was tried on 100,000 rows with the default columns: gzip makes them only 2.0 to 2.2 times smaller, which moves the limit and changes the file's name.
  Keeping the step's snapshot in the dump's place needs `keep_on_request`, which would cost every such run as much as `keep_every = 1`. And a snapshot lacks measured columns, such as strain.
  It needs files that partitions store apart from the result, as they do kept snapshots.
- **Test.** `tests/apps/analysis/test_views.py`, expected to fail.
