# A suspended sleeping task kept its core for good

- **Found by** the project's own tests, in which a later run waited for a cancelled one. No release had it.
- **Cause.** On virtual cores, only a timer ends a sleeping task, and suspending it cancels that timer. A pool that has been stopped gets no order to go on.
- **Fix.** Such a pool wakes its tasks as it stops. Real workers are killed then.
