# A message's name

## The problem

A message was known by its channel and its number. A group that starts on old copies of all its disks counts from an old number again, so its
receiver took new messages for ones that it had handled. On 0.3.0, `old-copy-swallows-messages` loses two of three acknowledged messages
while `status` says healthy. Such a group has the bytes of one that was stopped at that moment, so it cannot know.

## The rule

Each leader draws a **run** for its term. A message's name is its run, its number and a [digest](bugs/bug-570-message-swallowed-after-a-snapshot.md), and never changes.

| Who | Does | Only if |
|---|---|---|
| The receiver | Runs a message | It cannot have handled that name. It keeps the last of each run (`NameSet`). One that is in turn and may have run is kept as failed |
| The receiver | Handles a message | It names the last one handled as the one before it, or it is the first that its sender still keeps |
| The sender | Forgets a message | The acknowledgement has its name, or that of a later one which it keeps |
| The sender | Runs a callback | The outcome names a message that it posted, and is later than the last outcome |
| A resharding | Ends | Every sender has forgotten all its messages. Receivers' counts may be of a lost history |

All of it is in the two rows that a channel had, and is written in the block that posts or handles the message. So a crash leaves nothing
half done, and moves, merges and backups carry it as before. Rows and messages without a run are those of run 0, and need no conversion.
`Channel.markReceived` stops a replica that would handle a name twice.

A message that is handled out of turn shows a loss, and leaves a row for `status` (`LostHistory`). The group does not go apart: its
messages no longer need that, it would stop serving until every other group had a leader, and it could not say which tokens to refuse.

## The options

| Option | Why not |
|---|---|
| Keep every restored group apart | Was tried. It refuses an honest restore while one group is down, and misses plain old copies |
| Name messages by their stamps | A group that starts alone takes its stamps from a wall clock |
| Draw a run only when no replica stayed up | Consensus would have to tell that across changes of leader, and the list of runs still grows |
| Notice the mismatch, go apart and renumber | It rewrites whole queues, and a second return to the same copy runs the renumbered ones again |
| Remember every run | Each term would add about 10 bytes to every channel that it uses, for ever |

Only the first was built. A channel lists its last 16 runs, and for the older ones keeps the highest run and the highest number. A run
begins with the second in which it was drawn, so a new run is above that bound. With no lost history the numbers alone decide, whatever the clocks say.

Rejoining after a lost majority used to raise both ends' counts. That is deleted. The three signs of a second founding stay, since they
also protect ids and the homes of shards.

Four of 600 runs of `OldDisksRun` showed a second cause. The group elected another replica in a term that it had used, and the other groups went on
sending to the lost history's leader, so its queues stood still. A node that hears of two leaders in one term now counts that term as over (`Leaders`),
and the group elects again. `RunTest` keeps the four seeds. All nodes guess the same leader for the next term: at first each took the other's, and two whose
bulletins kept crossing ended one term after another (`LeadersTest`).

## What is left

- A message [waits for the operator](bugs/bug-570-message-swallowed-after-a-snapshot.md) if neither end can tell whether it has run. In the same cases, an outcome
  that is still on its way can reach the callback of a message that its sender has forgotten.
- A loss shows only when a message crosses it. Ids can repeat, and a lost move, resharding or deployment is not mended.

## Cost

A message takes 26 more bytes, the first of a run 8 more, and an outcome about 17 more. Each of a channel's two rows takes about 18 bytes for
each run, so under 400. A backup no longer refuses states whose counts disagree, since they may after a loss. The simulator still does.

## Tests

`OldDisksTest` has a scenario for each rule, and `HistoryBugs` plants fourteen bugs that they catch. Every fourth seed plays `OldDisksRun`, in which
groups go back to copies under lossy and slow links, before and after moves, splits and merges. Other seeds demand that no loss is reported.
