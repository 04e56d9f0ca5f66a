# A NetCDF file of `write_dump` could not be appended to in a later step

An independent test of scripts found it. A snapshot kept such a file's header only for `dump`. It now does for `write_dump` too.

Test: `test_a_netcdf_file_of_write_dump_grows_in_later_steps`.
