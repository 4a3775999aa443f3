# Bug 59: a follower's copy was a state that never was

Found by the tester of suspected losses (a model).

## How it showed

During a cut, two groups stamped one client's updates out of order. Afterwards an answer that was cut by size left the copy with
steps 3, 5 and 7, and without 2, 4 and 6.

## Cause

Only a request with no token judged its frame. An answer of changes ended wherever its size said, also inside a doubt.

## Fix

`Export` judges every answer with changes for the groups that held the table. If it would end before their latest doubt, it
gathers on until it is past that, and gives all in one answer. Past 16 MiB, or 5 s, the follower begins again.

## Test

`FollowedDoubtTest.changesEndOnlyAtStatesThatTheTableHad` and `changesThatAreTooManyForOneAnswerMakeItBeginAgain` were seen to
fail without the judgement.

## Scripts

`follower-sees-later-without-earlier` passes, also with `CONTROL=1`. It also passed once just before this fix, presumably since
bug 18's fix takes away its way of parting the stamps. The tests part them by a monotonic clock.

## Cost

Changes wait for the groups' words, as a read does, and are `unavailable` while two of a table's groups do not hear each other. A
group remembers only its latest doubt, so a follower that is over 16 MiB behind one begins again.
