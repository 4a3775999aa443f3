# Bug 910: a search for timekeepers asked each node only once

Found by the simulator.

## How it showed

Two groups that reached only each other still refused a read of both 1.1 s after their link had healed.

## Cause

A leader that has lost its timekeepers asks eight more nodes every 100 ms. Once it had asked all, it asked nobody until its search began anew, 2 s later. So it did not learn that a link had healed.

## Fix

When nobody is left to ask, it asks up to eight of the silent ones again. In simulation, with five groups of one and cuts of five lengths, the first answer now comes 75 to 115 ms after the link heals. It took 1.0 to 2.0 s.

## Test

`ErasTest.twoGroupsThatReachNoOtherNodeAreReadTogetherSoonAfterTheirLinkHeals` fails without the fix. The run that first showed the bug was not replayed.
