# 1164: A lost history passed for the present one

Found by the tester of watches, and with slow clocks by the tester of growth (both models).

## How it showed

During a forced election, a reader gave a resumed watch a lost value as fresh. After a first fix, one slow wall clock still let a
read take a lost update's token, and let a reader that had been cut off answer `fresh` reads with the lost value.

## Cause

Tokens, seals, words, followers' places and `torn` all order things by stamps. When no running node knew the cluster clock, the
new history took its stamps from the wall clocks, and so could use the lost history's stamps again.

## Fix

A history is named by its stamps. The leader that notices a loss pulls the cluster clock 1,000 days past the group's last block,
past any seal of it that a node tells of, and past the latest wall clock of its majority (`HistoryLoss.firstStamp`). Whatever
carries a stamp thereby carries the history, and no format changes. The leap does not count from the cluster clock, so 120 groups
that are forced together leap once.

The lost blocks may themselves have spanned a leap. A group learns that from the lost times that others hold and it lacks, and
leaps again (`LossNotice.passForgotten`). It also regains those lost times, which it had simply forgotten before.

The first fix stays: a leader that is apart dates no frame until it has sealed a stamp of the new history. It no longer rests on a
clock.

A name beside each stamp was the other way. It would have changed tokens, proofs, every bulletin and the readers' stores, and each
comparison of two stamps would have had to remember it. A leap of random length was rejected too, since two leaps from one block
would then lie in either order.

## Test

`LostHistoryTest` forces elections in seeded clusters of both layouts, with a wrong clock and a reader that is cut off. 13 of its
19 cases of forced elections failed before, and 300 seeds pass now (`-Dhistories=300`). Three planted bugs named "Losses: ..." are
caught by it. `slow-clock-hides-lost-updates` and `slow-clock-makes-lost-value-fresh` pass with their controls.

## Cost

After a loss, a frame is no longer near the time of day. Every group drops its window of snapshots at the leap, and leases that
count in stamps end, as after an outage. Frames pass 2^53 after about 80 losses, and are strings in JSON. They reach the
verifier's 18 digits after about 11,000.

## If the whole cluster forgets

See [Tokens and ids after the whole cluster went back](../forgotten-histories.md).
