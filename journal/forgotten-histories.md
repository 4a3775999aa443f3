# Tokens and ids after the whole cluster went back

## The problem

All of a cluster's disks are put back from a snapshot, and every node restarts. Nothing remembers the later updates, so the cluster took
their tokens and gave their ids again (bugs 24 and 1164). Three shared nodes showed both on real processes.

## The rule for tokens

A true token names a frame at which some group ran. So a token is lost if, by their logs, all groups were down at its frame, or none has reached it.

- Each group stores its *outages* (`Outages`): from a block to the start of the node that made the next.
- A node takes a token from while it has been running. For any other it asks one group, and the rest if need be (`TokenCheck`). One group that ran
  settles it, and the answers are kept. Only if all were down is the token refused. If some are silent, the call is `unavailable`.
- A token that is ahead of the clock by less than a leap is taken after 200 ms of silence. Some clock is wrong then, which the rule cannot survive anyway,
  and a cut-off group should serve a client that comes from a group with a fast clock.
- No read may invent a frame inside an outage (`Cover.isSteadyAt`). A read that asks for the time used to take "now less the staleness limit". With that left
  as it was, 4 of the 10 seeds of `OldClusterTest.noTrueTokenIsRefused` refused a true token.
- A group that takes a shard keeps only the outages that it shares with the source, which may have been the only group that ran, and may be removed.
  Without that, `andOutlivesIt` fails.
- A group that no longer knows whether it ran does not vouch. So beyond the last 1,024 outages, a true token is refused.

| Option | Why not |
|---|---|
| Groups agree on their common outages, and store them as lost times | Clients return in the first moments, before the groups have agreed. Every restart would also change the row that readers' catalogs depend on |
| Leave a margin at the end of an outage for invented frames | It would have to be the staleness limit plus the longest deadline, 7 s. That is longer than a restart, and holds the tokens of the most active clients |
| Void the outages when a group is removed, and drop the oldest of 64 | That was the first rule. Lost tokens were taken again after either (bug 2420) |
| Use `StampGaps` | It has every election of over a second, so a cut-off group would refuse true tokens as `unavailable` without any restart |

## Names in tokens

If the clocks go back too, the new history has no outage where the lost one ran ([bug 3903](bugs/bug-3903-lost-token-passes-when-clocks-go-back.md)). So a read's token also says that the first group's history had a certain name, at a certain time or later.
Its node has heard that from a certified block, so it is true for good of the history that gave the token. It is refused only if that group, asked afterwards, says otherwise.

| Option | Verdict |
|---|---|
| **The first group's name, which its log keeps** | Bulletins already carry it, and it is the same at every node. So one frame mostly has one token, and lanes still compute few MACs |
| The start of the node that gave the token | Somebody must remember the starts. The node's own disk may be old, which P1 allows, and true tokens would then be refused. A reader has no group to remember for it |
| The name of the group that changed last | It would find a lost update in any group. But tokens of one frame would differ from node to node, and each node would have to ask every group |
| The name at the token's very frame | A reader learns frames from feeds, which carry no names. It could give a name that had ended, and so a true token that is refused |
| `unavailable` while the named group is silent | Every older token would stop all groups with the first, against P8 |
| A name in an update's token too | That was built first, in `5f9207a80`, and failed `ReshardTest` and `OutcomesTest`: a retry must get the bytes of its first reply, at any node and time. The name would have to be stored in each receipt, which was not built |
| A longer token | Clients know a marked token by its length |

A token is taken without its name if the group is silent or removed, has had 64 later names, or has lost updates with consent, since it then refuses the lost tokens by itself.
Such a loss shows as a leap of the stamps since the name was heard ([bug 3941](bugs/bug-3941-true-token-refused-after-two-consents.md)). A short deadline never makes a group silent ([bug 3940](bugs/bug-3940-short-deadline-passes-lost-token.md)).

## The rule for ids

After an outage a group skips 65,536 counts for each second of it. A lost history that drew fewer on average, with its own skips, stays below that.
Four years of outages use up the 2^43 counts whose ids JavaScript holds exactly. So that one wrong clock cannot, a skip of over a 64th of the room
that is left (24 days at first) gives way to a random one of that size, which makes a repeat unlikely but not impossible.

A floor by the time of day was the other way. It uses up room while the cluster runs, so it could allow only about 8,000 ids a second for 34 years.
It would also do nothing for years after a restore, whose leap lies far above it.

## What is left

- Wall clocks that are set back together with the disks let the new history give the lost ids again (`ids-repeat-when-clocks-go-back`).
- The token of a lost update's own reply is then taken (`updates-lost-token-passes-when-clocks-go-back`). A read's is taken if the first group is silent or over 200 ms away, or if the copies are of running disks and that group had neither changed nor elected since. A change counts only if it came later after the copy than the token's stated age, which is 1 s for a busy group.
- A machine that is put back with its memory has no outage, and keeps its names.
- A client that holds tokens from before and after the outage sends only its oldest and newest, so a lost one between them goes unseen.

## Cost

A node's first call with an older token waits for one block. Ids jump at each restart of a whole group. After a restart, a token from a time when only
groups that are still down ran is `unavailable`.
