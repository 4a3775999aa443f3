# Bug 84: a log that nobody read froze consensus, and kept a failed node alive

Found by the tester of public reports about other systems (a model), and the tester of suspected losses on disks (a model).

## How it showed

With the collectors of standard error stalled, each leader in turn froze after 64 KiB of lines, and SIGTERM did not end it. A node whose
sync had failed did not exit.

## Cause

Every thread wrote its own lines, with a write that blocks. `Halt` did so before it halted.

## Fix

Lines go into a bounded queue (`LineQueue`), which one thread writes out. When it is full they are dropped and counted. Every way out of
the process waits a second at most for it.

## Test

`BlockedLogTest`, which was seen to fail with the direct write put back, and `LineQueueTest`.

## Scripts

`log-reader-freezes-group` and `blocked-log-outlives-disk` pass, also with `CONTROL=1`.

## Cost

One thread, and up to 2 MiB of waiting lines. Lines beyond that are lost, and so are those that wait at a `kill -9`.
