# Bug 204: a slow copy of the state stopped every update of its group

Found by the tester of the fixes to memory (a model). The fix of bugs 73 and 74 caused it.

## How it showed

A replica with an empty disk copied 211 MiB over a link with a delay of 500 ms, under 300 updates a second. For 50 s no update
was served, not even one of one byte.

## Cause

`RepairPace` was meant to hand out its second share slowly. It compared the host's clock with that of consensus, which starts at
zero, so it handed out all at once, and then nothing. It also had no floor, and gave what there was to whoever came first.

## Fix

A laggard's time is on the host's clock. Beyond the paced share, a steady trickle goes on for as long as the copy lasts: 5% of the
heap in 200 s, or in longer for a state of over 400 MB. An update needs four times its cost in credit, so the smaller ones come first.

The same mistake made a leader that cannot commit give up its replay at once, and not after 2 s.

## Test

`BusyRepairTest.smallUpdatesGoOnMeanwhileAndLargeOnesSlowly`, which was seen to fail without the fix.

## Scripts

`slow-copy-stops-updates` passes, with no small update refused, and also with `CONTROL=1`. `transfer-never-ends`,
`replica-never-catches-up` and `transfer-ends-source` pass.

## Cost

Heavy writes are still mostly `overloaded` during a slow copy: the log and the source's state are kept in memory, so to take them
all would mean that the replica never returns. A copy that outlasts the trickle's share begins again.
