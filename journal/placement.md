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

### Whose a row is

0.2.0 inferred each table's shard key from its rows, and checked the guess on every row. That was wrong twice. Each shard's counter also
stored its last customer, which fitted all 8 rows: after a split numbers began again, and 12 of 256 bills were overwritten. And a constant field
fitted a tenant's 5,000 rows by a chance of one in *N*, and took them to another shard.

| Option | Verdict |
|---|---|
| Declare any part of a row, and check that it picks the shard | Both faults pass that check, if the wrong part is declared |
| Declare a function of the row | Two versions' functions cannot be compared, and no message could name the part |
| Declare a part of the row's **key** | Chosen. No row can change owners, and two owners' rows never have one key, so a merge cannot collide. A table with its owner only in the value must be copied once |

A put is held to the update's own shard key, and not just to its shard. Otherwise a wrong field, or a batch under one key, works by chance
until the next split. Rows from before the declaration never met that test, so `deploy` reads them, and also refuses a field if the methods
mark another field of the key by name.

A table of each shard's own blocks resharding while it has rows. Copying it to every heir is right for a counter and doubles a total. Leaving it
with one heir is right for a total and restarts a counter.

For bulk loads, hashing in the clients would need each key's Java type, which JSON lacks: a UUID and a string look alike. Sending each row on as a
message acknowledges it before it is stored. So a node names each row's shard, at the price of sending each batch twice.

### Messages

Messages were the hard part. Letting old and new addresses be in flight together needed gates between queues, and a rule that new shards stay
put until every sender has heard. Instead every group holds back new messages to the service until the counts of sent and received agree, and
checks them again once frozen. That needs every group to be up, as a deployment does.

[Timers and queues](failed-messages.md#timers-in-a-resharding) have their own entry.

## Under load

Quillmarket's peak mix at 2,000 pages a second and scale 0.05, on two groups of three, on a crowded machine. In one run of 70 s `pricing` went from 5
shards to 10, a group was added, and 14 shards moved. No request failed, and none of 147,229 pages was wrong. The worst second's p99 for pages was 48 ms.
The run broke the file's own rules: updates' p99 was 217 ms, the slowest checkout took 541 ms, and 3.6% of reads after a write were late. How much of that
was the machine is not known. Growth to 12 groups of 7 at half the peak has not been run.

A report that resharding 500,000 rows held an update for 1.15 s did not repeat. With eight clients updating in a loop, on six nodes that shared four
cores, the slowest update of four splits and merges took 191 to 292 ms. The last step copies only the changes since the copy caught up.

## What the tests catch

Random seeds move `probe`'s cells among their faults, and each of seven planted bugs failed within 314 seeds. `probe` has no shard keys, so a quarter
of the seeds also deploy `tallies`, and split, merge and move its shards while groups and replicas come and go. Each owner repeats an update until it is
acknowledged, so it knows its rows exactly. Messages and timers have a seeded scenario. One planted bug there survived at first: the edit made the read loop until it was refused, which was safe.
