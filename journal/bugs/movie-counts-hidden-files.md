# `movie` took hidden files for frames

- **Found by** a model tester of the clients.
- **It showed** as a demand for `--name`, after macOS had left `._*` files.
- **Cause.** Any name with a number and an image's suffix counted.
- **Fix.** Hidden files do not. No published name begins with a dot.
- **Test.** `tests/client/test_output_folder.py`.
