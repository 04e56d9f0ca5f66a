# A library's file passed for a flushed one

- **Found by** stopping ranks that wrote through libraries.
- **It showed** as an empty file after a saved step, and no error.
- **Cause.** What `os.open` had opened was remembered by its path, and `Path.touch` and `mkstemp` call that. So zlib's later descriptor of that file counted as unbuffered. Also, SciPy's netCDF, Matplotlib's PDF and `logging`'s `MemoryHandler` hold bytes above a Python stream.
- **Fix.** A descriptor that another library has opened is never Python's. A `MemoryHandler` is flushed, and netCDF, PDF, Parquet and spreadsheets are refused like HDF5.
- **Tests.** `FLUSHED` and `REFUSED` in `tests/gang/test_open_files.py`.
