"""Starts and stops clusters: on this machine, on a list of hosts, or under Slurm.

In reading order:

    One run on this machine  run, background, prints
    Its processes            local, supervisor, logs, machine
    A cluster that stays     hosts, launch, launch_record, remote, probe, daemon, host
    A Slurm job              job, starts, takeover, origins, left_data, slurm, allocation, step
    Its ledger               etcd_program, etcd_member
    Operating it             admin, revocations, doctor
"""
