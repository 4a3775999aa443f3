# Bug 1180: `backup --list` asks for a cluster that it does not use

Found while [the promises were checked](../promises-checked.md). It loses nothing, and is open.

Without `STILLFRAME_CLUSTER`, `stillframe backup --list /backups/shop` exits with 2 and `Missing required option: '--cluster=DIR'`.
`BackupCommand` requires that option for all of its forms, although `--list` never opens the cluster's folder.

Add `--cluster` with any path. The [manual's example](../../docs/continuous-backups.md) does so. The fix is to require the option only when a backup is taken.
