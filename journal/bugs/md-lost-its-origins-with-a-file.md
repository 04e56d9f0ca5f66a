# `md` lost its `msd` origins with a file in /dev/shm

An independent test of the core let a cleaner remove unused files. Every later snapshot lacked the block `starts`, with exit 0. A rank parked the block in a file, and whoever saved the partition took it back only if that file existed.

Each rank now opens its node's parked files at the start, and keeps them open. They list which blocks there are, so a missing file cannot pass for a run without origins.

Test: `test_origins_outlast_a_cleaner_of_the_ranks_folder`.
