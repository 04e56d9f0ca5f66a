# Species that are numbers were sorted as text

- **Found by** a model tester of `md`.
- **It showed** as the species 10 that became type 2.
- **Cause.** Names were put in the alphabet's order.
- **Fix.** Names that are all numbers are put in their order.
- **Test.** `tests/apps/md/test_md_misreadings.py`.
