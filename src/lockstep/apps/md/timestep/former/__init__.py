"""The integrators as the timestep of tasks calls them. They go with it."""
