# Bug 602: a leader stepped down for followers that were as slow as itself

Found by the drill's `slow-group`, and diagnosed by the tester of the register (a model).

## How it showed

When all links inside a group took 150 ms each way, its leader often stepped down. Over such links the election took about 2 s and four or five terms.
In one run 130 of 372 pages failed. The simulator did not show it.

## Cause

A slow leader compares its round trips with its followers' (`RoundTrips`). A follower answered with the last that it had measured, however long ago. So for three
surveys in a row, a leader's 306 ms lost to a follower's old 19 ms. Simulated followers had never measured any, whereas on real machines a hiccup soon causes a survey.
The leader also kept its followers' answers through the 5 s for which its surveys rest.

## Fix

A follower counts a ping that is still unanswered for as long as it has been out. The leader forgets their answers after a rest. Forgetting would not do for followers, since links may also slow down between two surveys.

## Tests

`LateGroupTest.aLeaderWhoseFollowersHaveBecomeAsSlowKeepsItsPlace` and `soDoesOneWhoseSurveysRestJustAsTheLinksSlowDown` begin with such a hiccup. Each fails without its half of the fix.

## Its pages and updates

With the fix, four real rounds of `slow-group` had no election, whereas three of four had one before. But 65 of their 891 pages still failed, and the slow group's
updates took 1.6 to 1.9 s at the median, against a deadline of 2 s. Ten nodes shared four cores of a busy machine.

There were two further causes:

- A page with a new token ran at a frame that the slow group had yet to seal, and fetched its rows again and again until its ration ran out. It now waits for that group's word and feed, and runs again.
- The leader cut as many blocks as may await their reproduction, and then none for a round trip. It now spaces further blocks by 50 ms. Simulated updates take 636 ms in place of 890, against 600 for their two round trips.

`BystandersTest.slowLinksFailNoPage` has the case. On real processes, no call of the slow group [failed any more](../register.md#on-real-processes).
