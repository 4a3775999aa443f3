# The journal

Each entry records one decision: the problem, the options with their figures, and what failed. An entry describes its own time, and the manual describes the product.
[`bugs/`](bugs) has a file for each bug.

## Ten key decisions

1. [A read sees one frame](frames.md). Every block has a stamp, so one number names a state of all the groups.
2. [A register orders the groups](register.md). Three timekeepers put updates in order, and no reply waits for a slow group or trusts a wall clock.
3. [The log holds outcomes](outcomes.md), which another replica has reproduced. No replay runs service code, so none can differ.
4. [The Raft core is our own](consensus.md), since it must take back an old or empty disk, and run from a seed.
5. [Readers run whole pages](readers.md). They follow every group's changes, so the rows come to the read.
6. [Reads are compiled](compiled-reads.md) to plain nested calls, with a general engine behind them for whatever must wait.
7. [Atomic updates borrow rows](atomic-updates.md), and commit in one block of one group.
8. [Many groups share a process](shared-nodes.md), since most of a voter's work was wake-ups, sends and syncs.
9. [The state lies in page files](paged-state.md), so it can outgrow the heap, and a checkpoint writes only what changed.
10. [The list of nodes is replicated data](membership.md), which [one controller](controller.md) changes.

## Reports

- [Open bugs](open-bugs.md)
- [The speed work for 0.7.0, and its targets](speed-0.7.0.md)
- [The first fixes for 0.7.0, and how they were checked](first-fixes-0.7.0.md)
- [The promises, checked under faults for 0.6.0](promises-checked-0.6.0.md)
- [The upgrade and the package of 0.6.0, checked as an operator would](release-0.6.0.md)
- [The seeds that failed before 0.6.0](seeds-0.6.0.md)
- [Where the time goes](where-the-time-goes.md)
- [The baseline, and main against it](baseline.md)
- [Figures of earlier releases](earlier-figures.md)
- [The targets of 0.6.0 and 0.4.0, and what was reached](targets.md)
- [The peers: making them a fair fight](peers.md)
- [Ten times the peak, on shared nodes](large-run.md)

## Order and time

- [Frames: one state for a read that crosses groups](frames.md). **Replaced in part** by [the register](register.md)
- [Order without wall clocks](order.md). **Replaced** by [the register](register.md)
- [A register in place of the hold](register.md)
- [Pledges: a token page need not hear from a late group](pledges.md)
- [Seals by way of hubs, and the end of the grid](hubs.md). **Replaced in part** by [the register](register.md)
- [Summaries in place of whole tables](summaries.md)
- [Rounds before the tick, and none for messages](rounds-before-the-tick.md)
- [Distant timekeepers (bugs 604 and 741)](distant-timekeepers.md)
- [The time of day](time.md)
- [Time zones that every replica agrees on](time-zones.md)
- [Simulation: one order, proposed by the logs](simulation.md)

## Reads

- [One engine for reads](engine.md)
- [Compiled reads](compiled-reads.md)
- [Reusing results](result-reuse.md)
- [Fewer instructions for a page](engine-instructions.md)
- [What a page costs a reader](readers-cost.md)
- [Moving rows, not calls](moving-rows.md). **Replaced in part** by [the store](store.md)
- [Fewer round trips for a page](round-trips.md). **Replaced** by [the store](store.md) and [prefetching](engine.md)
- [How a read waits](waiting-reads.md)
- [Where readers run, and how many](readers.md)
- [The readers' store](store.md)
- [Rows that are damaged in memory](damaged-memory.md)
- [The feed, the fill, and serving rows](feed.md)
- [Rows on a reader's disk](rows-on-a-readers-disk.md)
- [Making the readers' memories add up](reader-keys.md)
- [A reader keeps its rows over a restart](kept-rows.md)
- [Lanes, and code that cannot be stopped](lanes.md)
- [Shared connections, and reads that gather](shared-connections.md)
- [Pools: fewer nodes run the pages](pools.md). **Replaced** by [readers](engine.md)
- [A reader's first seconds](rehearsal.md)
- [Rehearsing a jar before the switch](release-rehearsal.md)
- [The collapse at the peak: who stands in for the readers](stand-ins.md)
- [When no reader is left](acting-readers.md)
- [Proving a computed answer](proofs.md)
- [A signature names its epoch](signed-epochs.md)
- [Following a table](following.md)
- [Cursors and positions name what they belong to](cursors.md)
- [Why following a large table was slow in the clients](follower-speed.md)
- [Watches](watches.md)
- [Exporting tables at one frame](export.md)

## Updates and messages

- [Where an update is tried, and what certifies it](updates.md). **Replaced in part** by [outcomes in the log](outcomes.md)
- [Named states for an update's tries](update-attempts.md)
- [What an update costs](update-cost.md). **Replaced in part** by [crowded blocks](cheap-voters.md)
- [The log holds outcomes](outcomes.md)
- [An update's way](an-updates-way.md)
- [Updates in a crowd](crowded-updates.md)
- [Admitting updates](admitting-updates.md)
- [The tick, and a hot leader's pipeline](tick-and-pipeline.md)
- [A block's round, and a tick that follows the load](load-and-tick.md)
- [Atomic updates by loans of rows](atomic-updates.md)
- [Indexes as hidden tables and hidden methods](indexes.md)
- [Indexes for tenants, and deployments that read no rows](tenant-indexes.md)
- [Backfills](backfills.md)
- [Matching retries, and sharing the room for keys](idempotency-keys.md)
- [Settling a refusal behind a proxy](settling-refusals.md)
- [Tickets, in place of telling a proxy from a node](tickets.md)
- [A message's name](message-names.md)
- [Failed messages, full groups and timers](failed-messages.md)
- [Ending a jam of queues](overdraft.md)
- [Outside calls](outside-calls.md)
- [One revision of the endpoints](endpoint-revisions.md)
- [Why a value of 2 MB costs more than ten of 200 KB](large-values.md)

## Consensus and storage

- [Consensus: a Raft core of our own](consensus.md)
- [Quick failovers that starved machines can afford](failover.md)
- [Judging health by comparison](health.md)
- [Faults that overlap, and the compilers behind them](overlapping-faults.md)
- [A group that may have forgotten waits](witnesses.md)
- [Silence clears nobody](old-volumes.md)
- [Warm successors](warm-successors.md)
- [What a restart or a failover costs the other nodes](restarts-under-load.md)
- [A clean restart keeps its vote](clean-restarts.md)
- [Tokens and ids after the whole cluster went back](forgotten-histories.md)
- [Pacing, and the slowest replica](pacing.md). **Replaced** by [readers](engine.md)
- [Many groups' replicas in one process](shared-nodes.md)
- [Shared or separate nodes, and the way between them](layouts.md)
- [One sync for all of a node's logs](one-sync.md)
- [Cheap voters](cheap-voters.md)
- [The voters at the peak](voters-at-the-peak.md)
- [One round for all of a node's groups](lock-step.md)
- [The state tree](state-tree.md)
- [What a voter pays for its data](cost-of-data.md)
- [The state in page files](paged-state.md)
- [Using rows that may lie on disk, and counting room there](rows-on-disk.md)
- [Cleaning page files, and what pins them](page-cleaning.md)
- [Copying only what differs, and repairing pages](page-repair.md)
- [A wiped replica with 1 GB of state](state-transfer.md). **Replaced in part** by [outcomes in the log](outcomes.md)
- [Voters with a tenth of their state in memory](tenth-in-memory.md)

## Services and clients

- [The service API, tried on a third application](service-api.md)
- [Codecs](codecs.md)
- [Keeping service code deterministic and bounded](sandbox.md)
- [Tables say where their rows belong, and no bytecode is traced](declared-tables.md)
- [Running code knows every stored field](stored-fields.md)
- [Longs that were ints, and jars that break callers](wider-ints-and-callers.md)
- [Judging a deployment, and unloading old ones](deployments.md)
- [Codes on rejections](rejection-codes.md)
- [What a client may believe, and whom it calls](clients.md)
- [Clients that run for months, and bulk loads](long-running-clients.md)
- [Clients hold back reads](holding-back.md)
- [The TypeScript client in browsers, and watches in both clients](browser-client.md)
- [Generated TypeScript types](generated-types.md)
- [End users](end-users.md)
- [The test kit skips idle time](idle-time.md)

## Operating a cluster

- [The controller](controller.md)
- [Zones and spares](zones-and-spares.md)
- [Evictions, and repairs that go first](evictions.md)
- [No stale file gives rights](stale-keys.md)
- [What no revocation or erasure can reach](limits-of-revocation.md)
- [The client keys live in the cluster](keys-in-the-cluster.md)
- [Changing who is in a running cluster](membership.md). **Replaced in part** by [the controller](controller.md)
- [Moving and splitting shards](placement.md)
- [Backups, and replacing a machine](backup-and-replace.md)
- [Growing by a final backup](final-backup.md)
- [Restoring to a moment](continuous-backups.md)
- [An archive trusts only what it has read](archive-folder.md)
- [Letting an admin see and change rows](rows.md)
- [Finding the slow call](slow-calls.md)
- [Upgrading by one restart of the whole cluster](one-restart.md). **Replaced after 0.6.0** by [upgrades with no pause](upgrades-with-no-pause.md)
- [Upgrades with no pause](upgrades-with-no-pause.md)
- [One set of rules, and one package for old state](old-state.md)
- [Rotating keys](rotation.md)
- [A change of keys counts once the nodes have taken it](keys-are-confirmed.md). **Replaced in part** by [keys in the cluster](keys-in-the-cluster.md)
- [The start script, and installations that are copied](launcher.md)
- [Where the console and the shop get their data](console.md)

## Load, memory and the JVM

- [Overload: refusing in time](overload.md)
- [A short stall must stay short](stalls.md)
- [When the cores are full](full-cores.md)
- [One ledger of memory](memory-ledger.md)
- [Keeping one update from exhausting a group](memory-limits.md)
- [The collector, and what these machines make expensive](collector.md)
- [The node's loop, and what a batch costs](node-loop.md). **Replaced in part** by [lanes](lanes.md)
- [Home cores](home-cores.md). **Replaced** by [lanes](lanes.md)
- [What an idle cluster costs](idle.md)
- [Warming up](warm-up.md). **Replaced in part** by [rehearsals](rehearsal.md)
- [Cold starts](cold-starts.md)
- [A surge on a quiet cluster](surge.md)
- [From 12 groups to 140](scale.md). **Replaced in part** by [hubs](hubs.md)
- [What the fixes cost a page](cost-of-the-fixes.md)
- [What the first fixes for 0.7.0 cost the peak](cost-of-the-fixes-0.7.0.md)

## Checking

- [What the code assumes of others](assumptions.md)
- [Checking every page without slowing the load](benchmark.md)
- [A bad day, in the benchmark](bad-day.md)
- [The fixes for 0.6.0, and the checks that changed](fixes-0.6.0.md)
- [The system scripts before 0.6.0](scripts-0.6.0.md)
- [Running the checks side by side](checks-side-by-side.md)
- [The manual's exceptions](exceptions.md)
- [Bugs that no fix can end](no-fix.md)
- [Every feature on one table](market-run.md)
- [Checking the promises on real processes](fault-checks.md)

## Checks of earlier releases

- [The promises, checked under faults for 0.4.0](promises-checked.md)
- [The fixes for 0.5.0, and how they were checked](fixes-0.5.0.md)
- [Checks that changed for 0.4.0](changed-checks.md)
- [Five eased checks, restored](eased-checks.md)
- [Checks that were loosened for 0.4.0, and tests that might be unsteady](loosened-checks.md)
- [Checks that changed for 0.5.0](changed-checks-0.5.0.md)
- [The record of clients' requests, after the fixes](promises-checked-0.5.0.md)
- [Six seeds that failed P8](six-seeds.md)
