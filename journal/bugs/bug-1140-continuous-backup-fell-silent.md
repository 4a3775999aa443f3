# Bug 1140: a continuous backup fell silent

**Open, and the cause is unknown.** In one of two runs of `operators/restore-to-a-moment`, the backup saved nothing for 30 s and printed
nothing. It had been restarted, and soon afterwards paused for 12 s with SIGSTOP. A resharding followed. The run did not record whether the
process was still alive. Four runs of the same steps, with 20 further restarts and pauses, did not repeat it.

The script now prints the process's state and threads when that happens. Each request has a timeout, which would have been printed. The wait
for the groups' virtual threads in `BlockPuller.ofEach` has none, so look there first.

Such a stall costs the moments that are not saved. `stillframe_backup_lag_ms` rises meanwhile, and a restart goes on from the last file.
