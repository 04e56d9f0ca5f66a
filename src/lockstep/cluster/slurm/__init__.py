"""A cluster in a Slurm allocation, and batch jobs.

In reading order:

    Slurm             slurm, allocation, step
    A job             job, job_lock, job_monitor, ending, sentinel
    The job after it  origins, starts, attempts, steering_notes, takeover, absent_hosts
"""
