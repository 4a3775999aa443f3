# Bug 391: a reader that was cut off from its group held a relayed proof until its deadline

Found by simulator seed 9400084.

## How it showed

A proof was relayed to a replica 39 ms after it had lost the links to its group. The replica was killed just before the deadline, and the read failed.
With no kill, such a read is answered 20 ms before its deadline.

## Cause

The replica kept asking its group for signatures, and told the relaying node that it was still at work.

## Fix

A replica that hears no leader gives a relayed proof back when it is asked about it.

## Test

`FaultyReaderTest.oneThatIsCutOffFromItsGroupGivesARelayedProofBack`, seen to fail without the fix.

## Scripts

None. It was not shown on real processes.

## Cost

During an election, a slow proof may be made twice.
