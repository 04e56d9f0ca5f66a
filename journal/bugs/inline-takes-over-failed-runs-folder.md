# `--inline` took the folder of a run that had saved steps and no result

- **Found by** a model tester of the clients.
- **It showed** as a run that began anew, in silence, once its analysis was mended.
- **Cause.** Only a folder with lines was refused.
- **Fix.** `--inline` refuses the folder of any other run.
- **Test.** `test_an_inline_run_leaves_alone_the_folder_of_a_run_without_results` in `tests/client/test_fetching_truly.py`.
