"""Uneven loads and unequal machines, drawn at random, on the simulated cluster."""
