# 1140: A paused archive saved nothing, and said nothing

- **Found by** the script of commit `add0c5520`, in one of two runs. No release had the feature.
- **How it showed.** After a restart and a pause, no moment was saved for 30 s.
- **Cause.** It was never found. The unbounded wait for each group's thread was suspected, and that code is gone.
- **Fix.** `Archiver` has no threads and no waits. Each question has a deadline, after which another replica is asked. A try that fails says why, and the replicas report the lag.
- **Test.** `ArchiveTest.itTurnsToOtherReplicasWhenItsOwnFallSilent` fails with the deadline taken out. The script `archive-meets-changes` restarts and pauses the command.
