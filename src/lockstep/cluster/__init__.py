"""Starts and stops clusters: on this machine, on a list of hosts, or under Slurm.

In reading order:

    Processes             supervisor, daemon, logs
    The ways of starting  local, hosts, slurm
    A cluster that stays  launch, launch_record, stopping
    Its ledger            etcd_program, etcd_install, etcd_member
    Operating it          admin, revocations, doctor
"""
