# 1703: `torn` named the rows of whole updates

Found by the tester of the record (a model).

## How it showed

A group lost only the arrival of an empty shard. `torn` then named the payees of transfers from long before, which were whole.

## Cause

It took the times whose tokens the group refuses for those whose blocks it has lost. The former begin at 0 after a lost arrival or
merge, and include other groups' losses, which come with shards and loans.

## Fix

A group keeps its own losses in a row of their own (`OwnLosses`), and `torn` goes by that. If a group on old disks cannot tell when
its loss began, `torn` fails and says so. The rows of the group's earlier losses were still named, which is bug 2112.

## Test

`LostLoanTest.aLostArrivalMakesNoEarlierRowTorn`. The script is `torn-names-sound-rows`.

A second reader (a model) had `TornRows` go by the refused tokens again. The test then failed, since a sound row was named. It passes with the fix.

## Cost

16 bytes for each loss.
