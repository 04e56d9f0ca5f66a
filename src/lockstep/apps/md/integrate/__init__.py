"""How atoms move under their forces.

In reading order:

    Integrators         integrator, dynamics, minimizer, pacing
    What acts on atoms  groups, opening, couplings
    What is published   thermo
"""
