# Bug 188: a healthy group was taken for one that is down

- **Found by** the tester of the fixes to the clients (a model).
- **How it showed.** While 400 updates of g0 waited to read a paused g1, an update that stayed in g0 was refused.
- **Cause.** The fix of bug 92 went only by whether the group had settled any of this node's updates of late.
- **Fix.** Its seals must have fallen behind too.
- **Test.** `WaitingUpdatesTest.aGroupIsNotTakenForDownBecauseItsUpdatesWaitForAnother`, which failed without the fix. The script is
  `healthy-group-called-stalled`.
- **Cost.** None.
