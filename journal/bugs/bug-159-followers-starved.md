# Bug 159: followers that waited for a dead group starved those of other tables

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** Beside 16 of them, a follower of a healthy group's table got 40 batches in 40 s, against 383.
- **Cause.** A node had 16 places for all tables, and an abandoned request kept its place for 5 s.
- **Fix.** Each table has 16 places, for up to 64 tables at a time. The clients no longer abandon a request early.
- **Test.** `StrainedFollowerTest.followersThatWaitForADeadGroupLeaveRoomForThoseOfOtherTables`, which failed without the fix. The script
  is `follow-starved-by-dead-group`.
- **Cost.** More requests can be open. Their bytes have the same bound as before.
