"""The job that Lockstep is made for. benchmarks/README.md has the method."""
