# 1420: A leader that returned after a forced election ran retries twice

Found by a tester of 0.4.0 (a model).

## How it showed

Ten deposits of 100, acknowledged after the election, left 2,000 once the old leader had copied the state and led again.

## Cause

`ReceiptIndex` never looks again below a certified height. The replica had certified those heights in the lost history, and kept
the index when it took a peer's state.

## Fix

The index begins anew whenever the ledger has been reset. Other state that a replica keeps by height has not been reviewed for
this.

## Test

`ReturnedLeaderTest` failed without the fix, and passes with it. The script is `returned-leader-runs-retry-twice`.

## Cost

A replica indexes all its receipts again after it has copied a state.
