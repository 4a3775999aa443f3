# Bug 85: one large write on a slow link caused endless elections

Found by the tester of public reports about other systems (a model).

## How it showed

On links of 100 Mbit/s, a timer's handler wrote 18 MB. It never ran, and the leader changed every 1.5 s.

## Cause

Heartbeats queue behind the entry, and the leader asked for patience as if links carried 40 MB a second. It was replaced before
the entry had arrived, and its heir made the same entry.

## Fix

A link reports every 50 ms that more has come of a batch which is still incomplete. A follower takes that for its leader's
heartbeat, and answers it. A leader takes it for a follower's reply. So it covers proposals, jars and replies too, at any speed.

Bytes count for 2 minutes after the peer's last message of consensus, and not once it has asked for votes, since it may be
sending something else by then. No message has changed. A follower of 0.2.0 behaves as it did.

## Test

`SlowLinkTest`, whose first two tests were seen to fail without the fix, and
`ArrivalsTest.aBatchThatTakesLongIsReportedOnlyAsMoreOfItComes`.

## Scripts

`slow-link-endless-elections` passes, with the rows written and no change of leader. It also passes with `CONTROL=1`.

## Cost

The group commits nothing else while such an entry is on its way. A leader whose own link has become slow keeps its place for that
long, and one that goes silent in the middle of a slow batch is replaced 250 ms later than usual.
