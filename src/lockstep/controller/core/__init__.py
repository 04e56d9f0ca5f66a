"""The controller's decisions. Events go in, effects come out, and time is passed in.

From the top down. Each line imports only from the lines below it.

    controller, leader             The whole, and one term as leader
    api/                           Users' requests
    diagnosis/                     Why a run is slow
    runs/                          Each run's record, and how it moves forward
    repair/                        Stored copies that must be replaced, or may go
    placement/ recovery/ sharing/  Who works and holds; going on after a loss; several runs
    membership/                    The nodes
    consensus/ metrics/            The election and fenced writes; figures for people
    effects, grants, commit        What the shell must do; the control law; saved and published
"""
