"""A sphere ray tracer whose frames are the same however the atoms are partitioned."""
