# Bug 76: large answers, replies, inboxes and jars were not counted, and ended leaders

Found by the testers of consensus and disks, of stress and limits, and of public reports (a model).

## How it showed

A leader ran out of memory under updates that each read 8 MB, under six replies of 15 MB at once, under 18 full queues, and
at the deployment of a jar of 15 MiB.

## Cause

Only a call's argument, and the answers of a job that waited, took room.

## Fix

| What | Its bound now |
|---|---|
| Answers that a lane has gathered | They stay in the room for reads until they are handed on |
| Answers that arrive while a cut runs | The jobs' share, beyond which the update is `overloaded`. A heap dump showed 419 MB of them once the rest was mended |
| Answers in blocks that await their reproduction | They fill the block and the pipeline. A follower keeps 32 MiB of proposals |
| A reply or a jar | Twelve copies must fit beside the state, the snapshots, the log and what is on its way, or it is `overloaded`. A repeated reply waits for that room. A large jar must also fit the reserve above the limit on data |
| Inboxes | 3% of the heap together, shared evenly, and as much for the message that each needs next |
| What is sent to them | 4 MiB on its way to each group, or one message for each queue, and 4 MiB in a turn |

## Test

`CarriedValuesTest`, and `ManyQueuesTest.inboxesThatWaitHoldLittleTogetherAndAreWorkedOff`. Each was seen to fail without its
part of the fix.

## Scripts

`large-answers-end-replicas`, `long-replies-end-leader`, `inboxes-end-leader` and `large-jar-ends-node` pass, also with
`CONTROL=1`. The first served almost nothing while it was overloaded.

## Many long replies at once

With 10 to 13 calls at once in the place of that script's 6, a leader still ran out of memory in two runs of eight. A heap dump
showed 438 MiB live, of which 86 were the log entries of three earlier replies. Those were counted at a third of that: a
checkpoint had just begun, which reset the count of logged bytes long before the log let go of them, and the snapshots counted
only part of an entry ([bug 249](bug-249-long-arguments-fill-window.md)).

The log now counts as what it holds, from the moment that a leader adds a block. The script then passed six runs of six with
`CALLS=13`. `KeptEntriesTest` shows the snapshots' part. Its second case shows the log's, and was seen to fail without it.

## Cost

A small or full heap refuses a jar or a reply that it might have survived: 15 MiB needs 192 MiB free.
