# Bug 1120: an update waited for the same silent readers in each round and try

Found by the simulator, in `Run.changingEras(1126, null)`.

## How it showed

Both readers' messages reached a group 352 ms late. An update there that called one read ended in `deadline`, against P8.

## Cause

A leader gives two readers 120 ms or more each, and then runs an update's reads itself. But each late answer made its reader count as well again.
So an update that conflicted, or had several rounds of reads, lost 240 to 360 ms each time.

## Fix

Once an update has waited for a reader that fell silent, its later reads run on the leader. Other updates still try the readers. Shunning a late reader for all of them would move its whole load to the voters.

## Test

`FaultyReaderTest.anUpdateWaitsForReadersThatAreHeardLateInOnlyOneOfItsRounds` fails without the fix.
