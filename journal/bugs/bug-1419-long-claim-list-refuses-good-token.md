# 1419: A long list under a long name got a good token refused

Found by the tester of the clients (a model).

## How it showed

Claims of 2,339 characters were refused as over 8,192.

## Cause

A name was counted once for each element of its list, since a call repeats it.

## Fix

A name counts once toward that limit. Its repeats have a limit of their own, of 65,536.

## Test

`UsersTest.aListsNameCountsOnce`. The script is `long-claim-list-refuses-good-token`.

## Cost

A user's call may carry longer claims.
