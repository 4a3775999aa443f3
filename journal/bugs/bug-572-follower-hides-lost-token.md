# Bug 572: a client that followed a table was not told of its lost update

Named by the author of [bug 44's marks](bug-044-forced-election-goes-on-losing.md), and shown on real processes by their tester (a model).

## How it showed

A client's update was lost with a majority. The client then took one batch of another group's table, and read the first group. It got an answer without
its update, where it should have got `bad_token`. Both clients did so.

## Cause

A client kept only its newest token, and that of a follower or of another client does not descend from its own.

## Fix

A client keeps the newest token of its own calls apart from the newest that it has from elsewhere (`SeenTokens`). While the second is later, it sends both, as
`NEWEST~OWN`. The node treats the own token's frame as a mark, and passes a mark on only if it spans a lost time. So a cluster that has lost nothing
issues no mark and refuses nothing more.

Marking the tokens of followers was the other way, and was not built. It would not have helped with `observe`.

## Test

`follower-hides-lost-token` failed before with both clients. `LostMajorityTest.soDoesALaterTokenFromElsewhere…` catches a bug of `HistoryBugs`.

## Cost

One call after each batch has a longer header, which nodes of earlier releases refuse. A client is also told if its last own call came before the loss and
it has followed a table since. A token that is passed on to another client still carries no mark but its own.
