# An EAM table with a spare value was shifted, and valid files were refused

- **Found by** an independent test with published potentials.
- **It showed** as 6,742 bar where LAMMPS has 11,368, without an error. A comment on the line of sizes, or `INF` at r = 0, was refused.
- **Cause.** The reader took several tables as one stream of numbers. LAMMPS's `TextFileReader` begins each table and each row of the header on a new line, strips comments everywhere, and drops the rest of the last line.
- **Fix.** All formats, and ADP's further tables, follow those rules. A value at r = 0 that is not finite is replaced by the next. That changes the spline only within three points of r = 0, where LAMMPS gives NaN.
- **Test.** `tests/apps/md/test_md_eam_layouts.py` compares random layouts with LAMMPS.
- **Cost.** A file whose tables run on within a line is now refused as cut off, as LAMMPS refuses it.
