# Bug 230: during a split, `askAll` answered with a part if its argument had a shard key

Found by the tester of the core (a model).

## How it showed

A total that was always 400 was answered as 280 or 310, with no error.

## Cause

When caller and callee disagree on the number of shards, only a call that was addressed by key may go to that key's new shard. `Question`
guessed that from the argument, so one of `askAll`'s calls passed for such a call.

## Fix

A call says whether its shard was chosen by number, and is then refused as `unavailable` in such a frame.

## Test

`ShiftingShardsTest.askAllSeesEveryRowOrIsRefusedThoughItsArgumentHasAShardKey`. Its read was seen to fail without the fix. Its update passes
either way, and no update was seen to store a part.

## Scripts

`split-halves-keyed-ask-all` passes, also with `CONTROL=1`.

## Cost

One more bit in an update's questions, from cluster version 3. Only that version reshards.
