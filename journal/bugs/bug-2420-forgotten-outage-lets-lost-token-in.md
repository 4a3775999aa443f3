# 2420: A lost token was taken again after 64 restarts, or the removal of a group

## How it showed

In the simulator, all disks went back, and a token of the lost updates got `bad_token`. After 70 more restarts, or once a group
had been removed and the rest restarted, the same token got an answer without its update.

## Cause

A group that had forgotten an outage said that it had run then, and one group's word is enough.

## Fix

A removal voids nothing. Instead the last parcel of a move carries the source's outages, and the target speaks for both.
A full row treats all the time before its oldest outage as an outage.

## Test

`OldClusterTest.aLostTokenIsStillRefusedAfterTheRemovalOfAGroup`, `andAfterManyRestarts`, and `OutagesTest`.

## Cost

The row takes up to 16 KiB. A true token is refused if it is older than 1,024 outages of every group, or if only a removed group without shards ran at its frame.
