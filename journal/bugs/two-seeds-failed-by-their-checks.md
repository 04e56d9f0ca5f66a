# Two seeds failed by faults of their checks

- **Found by** an audit's random seeds. The runtime was right both times.
- **`--malleable 7400656` never ended.** One of three machines was drained and fell silent, so it lost its vote. A second was destroyed, and the leader changed. An order then waits for the operator, as the guarantees say: half of the machines in service are gone. The simulated operator counted the drained machine too, and never came.
- **`--waiting --sick 7301531` failed `check_company`.** A disk's image was taken between the write of a carried state and its fsync, before that step was published. When the image was put back, the vault synced the copy, and the check took that for an arrival without its result.
- **Fix.** The operator leaves out a drained machine that has no vote. The check skips what an image has from its original, where it was checked already.
- **Test.** `tests/simulation/test_seeds.py`. The first seed's draws have moved since, so a story repeats its faults.
