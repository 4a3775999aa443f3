# Consensus: a Raft core of our own

## The problem

A group must fail over within 500 ms, take back a replica whose disk is empty or old, run from a seed in the simulator,
and cost few messages: 12 groups of 7 cut 200 blocks a second each. The design asked for a library if one could do it.

## MicroRaft 0.9

The spike is commit `9e4dfd3` (`mvn -f spikes/microraft test` there). It runs the library on a simulated clock, with
links of 0.5 ms and no disk.

| Test | Needed | Measured |
|---|---|---|
| Kill the leader of 7; heartbeat 1 s, timeout 2 s; 50 seeds | 500 ms | 2,155 to 3,129 ms to a new leader, median 2,675 |
| The same, with the library's clock run 10 times too fast | 500 ms | 219 to 314 ms, median 262 |
| A follower of 3 returns with an empty log | It catches up | Nothing applied after 60 s and 12,000 blocks |
| Messages for each block, 7 replicas | 12 | 24.06 |

So timeouts in whole seconds are not the obstacle that they seemed: a scaled clock gets round them. The shrunken log
is. The leader will not move a follower's next index below what it once matched, so P1's "survives disk loss" would
need a fork, or a change of leader or members for each lost disk. The doubled messages have no setting that we found.

The other libraries were not run. By the design's reading of their source, Ratis and SOFAJRaft own their threads and
timers and have no hook on votes, and Aeron Cluster brings its own transport. Each of those rules out the simulator or
the rule for returning replicas.

## What ours does

In simulated time, with links of 0.5 to 3.5 ms, syncs of 2 to 6 ms and 1,000 seeds, from the fault to the commit of a
new block, in steps of 5 ms. These show what the timers allow, not what a loaded machine does.

| Fault | 3 replicas, median and worst | 7 replicas |
|---|---|---|
| Leader killed, sockets close | 35, 45 ms | 30, 40 ms |
| Leader frozen | 325, 335 ms | 325, 330 ms |
| Handover | 25, 35 ms | 25, 35 ms |

A block costs 12 messages in a group of 7, and a test holds it there.

## The rule for returning replicas had a hole

The design says that the winner's first entry joins its voters. If that lets them count toward its commit at once, a
committed entry can be lost with a single rolled-back disk. Among five replicas:

1. r4 campaigns in term 3. r3 votes for it, and is then rolled back.
2. r1 wins term 2 with r0, r1 and r2.
3. r0, r1 and r3 hold its first entry. That is a majority, so it commits.
4. r2, which lacks the entry, votes for r4. With r3's old vote, r4 has a majority of joined replicas.

`aVoterThatForgotAnEarlierVoteDoesNotMakeUpABareMajority` plays this, and the referee reports the lost entry if commits
count a bare majority. The cure made the code smaller: commits use the same quorum as elections. Any two
such quorums share a replica that remembers. It also lets a leader carry on when most of its followers restart at once.

Three more departures:

- **No nonce is stored in the log.** All that matters is that the joining entry was made after the replica started. The
  leader remembers the index, and says "welcome" with the nonce once it is committed and held. Each replica reports its
  own standing. So there is no member table to keep in checkpoints, or to undo on truncation.
- **Nonces have no order**, so a replayed reply could pass for a new start and void a live follower's acknowledgements.
  The leader numbers rounds for each follower, and adopts a nonce only from a reply to the current round. The same number
  discards the rejections of appends that were already in flight.
- **A vote names a campaign's nonce, not a candidate.** Otherwise a rolled-back candidate could ask again in the same
  term, be granted the "same" vote, and lead that term twice.

## Choices made by argument, not measured

- Pauses: timers run on a clock that counts at most 100 ms for any gap between turns. A grace period after each pause
  would either be used up, or let a starved replica put off elections for ever.
- A 20 MB entry can silence the leader for longer than the election timeout. Splitting entries would cure that, at the
  cost of reassembly in the log. One heartbeat that announces the wait does it in a few lines.
- The log never overwrites: a batch names the position that it follows. Truncation and restoring a checkpoint then need
  no disk operations of their own, and have no crash states.
- Damage to the last batch is taken for a torn write. A marker after each sync would tell them apart, for a second write
  on every block. The quorum rule already allows for a minority of unnoticed rollbacks.

## What the tests found

200,000 seeds of `RandomFaultsTest` pass. The first runs of the tests found three bugs:

- A follower took a welcome from an append that it then rejected, and so was joined before it knew what was committed.
- Recovery after a kill believed a segment's unsynced "continued" mark. A later power cut then looked like damage.
- A replica that made way for a better candidate did so again after each of its own tries, so that status said nothing
  useful, and a candidate that could not hear might have kept it from ever finishing.

Planted bugs, each run on 5,000 seeds:

| Bug | Seeds that fail | First |
|---|---|---|
| Any majority is a quorum (plain Raft) | 593 | 2 |
| A disk that looks whole is trusted | 194 | 3 |
| Blank counts as returned | 22 | 249 |
| Acknowledge before the sync | 13 | 200 |
| Votes skip the log check (pre-votes keep it) | 6 | 204 |
| A new nonce keeps the old acknowledgements | 222 | 48 |
| Welcome before the commit | 3,295 | 3 |
| Any nonce's welcome is accepted | 256 | 12 |
| Two votes in a term | none by a safety check | |
| Commit by a bare majority | 0 | |
| Commit an earlier term's entries by counting | 0 | |

The last three need orders of events that random faults seldom make, and pre-vote hides most double votes. Each has a
scenario test instead. So a clean random run says little about the hole above, which was found by trying to prove the
rule.
