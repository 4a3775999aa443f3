# 3407: Replicas stayed down for a minute after their disk had room

Found by a tester of lost machines and disks (a model), with `freed-disk-leaves-replicas-down`.

## How it showed

A shared node's disk was full for a minute. Its groups of one took updates again 65 s after there was room.

## Cause

The pause before a failed replica's next start doubled up to 64 s, whatever had failed, since a recovery can be dear.

## Fix

If the folder has failed, the pause grows only to 4 s, or to the time that the last try took. A start on a full or broken disk fails at its first write, so that costs little.

A small trial write each second was the other way. It can succeed where the start still fails, and then needs a pause of its own.

## Test

`SeatRelaunchTest.itStartsSoonAfterItsDiskWorksAgain`.

## Cost

A replica whose disk stays broken logs its failure every 4 s.
