# Bug 44: after a forced election, new messages vanished and a shard had two homes

Found by the tester of the operator's tools (a model).

## How it showed

A group lost two of three disks, and the third was behind. Afterwards, with `status` healthy, five of eight new messages never ran, a
queue stood still for good, one counter answered 1, 1, 2, 2, and a follower kept rows that were gone. The same followed with no
command, if all three replicas started and only the stale one had a disk.

## Cause

One group's history went back, and nothing compared it with what the other groups had heard from it.

## Fix

An election that is forced, or whose whole disks are too few to meet every majority, leaps a million terms (`Campaign.mayLoseEntries`).
Any later leader sees from its term that there was one (`Setback`), and marks the group as apart in its `Deployment` row, which every
read checks. It takes no update, message, move or resharding, and gives no changes to followers, who then begin again.

Its leader asks each other group for its homes and releases (`Rejoiner`). That group answers only in a term that
began after the mark, so no inbox or step in memory can come of the lost entries. `Squaring` then changes the marked group alone: it
gives up its moves, repeats lost reshardings, takes the others' word on each shard (`Ownership`), and leaps its
ids. Messages need nothing, since [their names](../message-names.md) are never used twice. The next term serves. If a deployment was lost, it stays apart, and `status` says to deploy again.

Refusing for good, with a restore as the way back, was the other way. A restore would have needed the same squaring, and would have
cost every group its keys and tokens even when nothing was lost.

## Test

`LostMajorityTest`. Its cases of messages, moves and followers were seen to fail with no group ever kept apart.

## Scripts

`forced-election-swallows-messages`, `-two-homes`, `-blocks-queue` and `-follower` pass unchanged, also with `CONTROL=1`, and so does
`forced-election-old-term`.

## Cost

After such an election the group needs a leader in every other group before it serves, and each of them holds one election. Ids leap.
There is one new row, a fourth format of the deployment's row while a group is apart, and one new link message. All begin at cluster
version 3, so a cluster that came from 0.2.0 is protected only after `stillframe upgrade`.

A timer or a handler whose run was among the lost updates may run again.

## What was left

**Empty disks that were forced over HTTP** founded the group again without a leap, and `emptied-group-swallows-messages` lost two
acknowledged messages. Now a replica that has heard of any leader of its group, and wins with no entry of any term, leaps. `EmptiedGroupTest`
was seen to fail before. The script passes with one replica and with three, and with `CONTROL=1`.

**A read took a token of the lost history,** and answered without the update that the token had seen. The mark now also records the frames
between the last block that was kept and the election (`LostTime`), in the deployment's row, which every read has for each group that it
enters. Such a read refuses a token of those frames as `bad_token`. The group serves again only in later frames.
`LostMajorityTest.aReadOfTheGroupRefusesATokenOfItsLostHistoryAndNoOther` was seen to fail before, and `forced-election-repeats-lost-run` now
demands the refusal. It costs 16 bytes of that row for each such election. A token of those frames that never saw the group is refused too.

**Other calls took it still.** In `lost-token-taken`, written by a fixer (a model), each of these answered 0 to a token that had seen 1, which breaks P4:

| The call | Now |
|---|---|
| An update of the group | Is `bad_token`, once it is known to have no receipt. So a retry still gets its first reply |
| An update that reads the group, or a read that enters it in a call that moved | A `Conclusion` carries the lost times of the groups that it entered |
| A call of a shard that has left the group since | A group that accepts a move takes over its source's lost times |

A shard that came in the lost entries is empty, and any earlier token may have seen its rows elsewhere. So the lost time then reaches back to the
beginning, as it does for a lost merge of a service that lay in several groups. That was shown only in the simulator.

Six cases of `LostMajorityTest` (`soDoes…` and `aShardThatWasLostOnArrival…`) were seen to fail before. It costs a new form of one reply between
nodes, sent only after such an election. A client with such a token can no longer get rid of it by an update of that group, and a group that has
taken a shard from it refuses the token for its other shards too.

**A call of other groups alone gave a later token,** with which the client was never told. Those groups must take the token, or P8 would break for
every client that called during the outage. So they now hear of the lost time, and answer a token of that time with one that is marked with its
frame (`TokenMark`). Later tokens keep the mark, and the group that lost the history refuses them.

A client that calls all the time could slip through between the end of the lost time and the moment that a group hears of it. So the end is set a second
ahead, a group takes it only before then, and the group that is apart moves it on until all have been in time (`LossNotice`). A new group gets the list with its applications.

| Option | Why not |
|---|---|
| Every group refuses the token | It breaks P8 |
| Every token names its client's first frame | It needs no protocol, but every answer pays for a MAC of its own, and a client that was idle during the loss is refused too |

Neither was built. Three cases of `LostMajorityTest` (`soDoesEveryToken…` and `soDoesOneFromAGroup…`) each catch a bug of `HistoryBugs`, and
`lost-token-outlives-other-groups` fails on 0.3.0. Rejoining takes at least a second, and a marked token has 16 more characters.

Every client that called during the outage is now told, also if it saw nothing that was lost: a token does not say which groups it has seen.
One that takes a later token from elsewhere [sends its own too](bug-572-follower-hides-lost-token.md). The clients keep a refused token until `forgetToken`, since dropping it
in silence would hide the loss.

**A lost run that runs again** shows in the same script, and cannot be mended. The surviving disk holds a timer that has not run. Running it
sends its message a second time, and not running it loses its rows, and nothing says which messages of the lost history it sent.
P1 covers a minority's disks, and `docs/consensus.md` lists it among the costs of a lost majority.
