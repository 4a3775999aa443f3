# 1260: a dead group made a leader refuse updates that did not need it

## The problem

The [ration](bug-970-surge-collapses.md) on a leader's own runs held back reads of a dead group too. They would have failed at once on the leader. Their updates waited instead,
and others were refused as `overloaded`, which breaks P8. Reading `LocalRuns` suggested it, and the simulator showed it.

Of three groups, one was killed. A second took 1,000 updates a second that called the dead group, and 1,000 that called the third. The table has the latter.

| Option | With the reader up | With the reader dead |
|---|---|---|
| The ration at all times | 806 of 6,000 were refused | 4,578 of 6,000 were refused |
| No ration | None was refused, and the longest took 47 ms | The same |
| **No ration while a group is silent** | None of 4,000 was refused, and the longest took 329 ms | None was refused, and the longest took 630 ms |

## The choice

A group is silent once it has answered none of the node's fetches for `hold_ms`. One that is only late still answers, so the ration stays for the case that it was made for.
`RationTest` fails without the rule. The surge has not been run again with it.

The ration has since been [replaced](../stalls.md).
