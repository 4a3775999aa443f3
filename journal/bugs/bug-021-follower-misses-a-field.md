# Bug 21: a follower's copy lacked a field after a rollback and a roll forward

Found by the tester of the clients and HTTP (a model).

## How it showed

Version 2 wrote a row with a price. The follower got it during a rollback, without the price, and nothing followed when version 2
returned.

## Cause

Changes were decoded with the newest code, and nothing told a follower that rows now read differently.

## Fix

Each table's log has a shape: its types' JSON schemas, and the jar if a constructor may alter values (`TableLog.shapeOf`). A
deployment that changes it starts a new log, so every earlier token gets `bad_token`. Pages are decoded by the code of their
frame.

## Test

`FollowedPastTest.p9ADeploymentEndsACopyOnlyIfItChangesHowRowsLook` and `p9AConstructorEndsACopyOnlyIfItMayAlterTheRows` were seen
to fail with the planted bugs "A follower's copy outlives its table's shape" and "A follower's copy outlives a constructor".

## Scripts

`follow-misses-deployed-field` passes, also with `CONTROL=1`.

## Cost

Followers begin again after any deployment that changes their table's types.
