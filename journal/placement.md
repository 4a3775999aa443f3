# Moving and splitting shards

Placement was arithmetic on the number of groups. It had to become data that a frame fixes, with no coordinator on the path of a call.

## Where it is stored

| Option | Verdict |
|---|---|
| One table in one group | Every read would touch that group, against P8 |
| In the topology, which nodes gossip | A frame does not fix it, and a proof cannot show it |
| In each group's deployment row, final only about the group's own shards | Chosen. Every read already checks that row in each group that it enters, so a settled cluster pays nothing more for reads |

Updates pay one lookup each. In a profile of saturated leaders, the `move` package and these checks were 0.5 and 1.4% of the samples.

## The hand-over

The first sketch had three steps: the source freezes, the source points to the target, the target opens. A frame between the last two
finds each group naming the other. Mending that in the reader meant consulting two groups for one shard. Instead the target *claims* the shard
before the source lets go, while neither may change it. That costs one more block, and the reader only follows pointers.

The source alone decides, when it freezes. If the target decided, a dead target would hold a shard that was never given to it. What
remains is that a group which loses its majority during the last three steps holds up that one shard.

A wrong guess: that causal stamps were enough for P3. A read of the old group at an earlier frame misses what the new group has
acknowledged, so letting go must count as an acknowledgement ("Count a shard's hand-over as acknowledged", 3945c0c).

## The copy

Pinning a snapshot would hold memory for as long as a copy takes, and be lost at an election. So the target's row says "I have the keys
below *k* as of height *h*". Each parcel brings the changes since *h* below *k*, and then the next rows. The source remembers nothing.
If *h* has left its window, the copy starts again.

A shard of a million rows and a million timers (three million rows of state) moved in 18 to 22 s, three times, while one client
updated it in a loop. Its updates took 24 to 28 ms at the median, and 91 to 141 ms at worst. That was two groups of three on a machine with
a load average of 66 to 105. Parcels go one at a time, so a copy's speed follows the time that a block takes. Sending several was not tried.

Receipts were first left behind to expire. A shard that went back and forth then brought its own old keys home, and more each time. Now the
source deletes them, and an update that is sent on with a key stays in doubt until the target has looked.

## Ids

`count × groups + group` breaks when a group is added. A separate high range for new groups keeps ids unique, but a shard that moves from a
new group to an old one would get lower ids. So every group uses a wide form once its count passes 2³², new groups start there, and a move
carries the count.

## Resharding

| Option | Verdict |
|---|---|
| Record each row's shard key as it is written | Costs every row and update, and the release's data has none |
| Gather the service in one group, and split it there | Atomic, but a service that needs splitting may not fit in one group |
| Send rows from every old shard to every new one | A second copying protocol, between all pairs of groups |
| Multiply or divide the count, so that rows stay in their group, and then move shards | Chosen. A key's shard is a remainder, so that holds for any multiple |

A row's shard key is inferred. A wrong part fits one row once in *N* shards, so it must fit enough different values for odds of 10,000 to one,
and the copy then checks every row. Quillmarket's `catalog` is refused, for `by_seller`.

Messages were the hard part. Letting old and new addresses be in flight together needed gates between queues, and a rule that new shards stay
put until every sender has heard. Instead every group holds back new messages to the service until the counts of sent and received agree, and
checks them again once frozen. That needs every group to be up, as a deployment does.

Not done: merging queues, and sharing out a shard's own timers. Both are refused.

## Under load

Quillmarket's peak mix at 2,000 pages a second and scale 0.05, on two groups of three, on a crowded machine. In one run of 70 s `pricing` went from 5
shards to 10, a group was added, and 14 shards moved. No request failed, and none of 147,229 pages was wrong. The worst second's p99 for pages was 48 ms.
The run broke the file's own rules: updates' p99 was 217 ms, the slowest checkout took 541 ms, and 3.6% of reads after a write were late. How much of that
was the machine is not known. Growth to 12 groups of 7 at half the peak has not been run.

## What the tests catch

Random seeds move `probe`'s cells among their faults, and each of seven planted bugs failed within 314 seeds. `probe` has no shard keys, so resharding
has a seeded scenario of its own. One planted bug there survived at first: the edit made the read loop until it was refused, which was safe.
