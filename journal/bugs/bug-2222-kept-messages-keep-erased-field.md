# 2222: Messages that were kept after a lost move held an erased field

## How it showed

A group erased a field, moved a shard, and lost the move. Of the old copy's messages that it then kept as failed, 995 still had the field.

## Cause

The sweep leaves queued messages alone, and passes the failed ones before the timers. Both kinds became failed messages behind it.

## Fix

To keep a message begins the sweep again if any erasure stands. The sweep no longer passes over a kept message whose receiver has moved.

## Test

`ErasedSalvageTest` failed before the fix. The queue showed it, and 20,000 timers did not, since the sweep was quicker than the rejoin.

## Cost

One more sweep after such a loss.
