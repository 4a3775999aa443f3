# 2112: `torn` named the rows of earlier losses again

Left by the fix of bug 1703, whose fixer (a model) found it by reading.

## How it showed

After a group's second loss, `torn` succeeded, and named the first loss's rows among the second's. An operator who had mended them
would do so twice. It also said that a shard had moved in the lost time if it had only moved before and after.

## Cause

Nothing shows whether a loss's rows were mended, and the command took all losses. A replica kept only a shard's first and last move.

## Fix

The command prints the last loss's rows. If an earlier one has rows, or may have, it then fails, until `--from-loss` says where to begin.
So it never succeeds with a loss left out unasked. A replica keeps a shard's last 15 moves apart.

## Test

Two cases of `TornUpdatesTest` and one of `LoanHistoryTest` fail without the fix, and pass with it. The script is `torn-names-mended-rows`.

## Cost

After a second loss, the command may need the flag. The recorder passes `--from-loss 1`, and so gets what it got before.
