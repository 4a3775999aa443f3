# Frames: one state for a read that crosses groups

[A register](register.md) has since replaced the hold that is described below.

## The problem

A Quillmarket page is about 87 calls through up to 12 groups, and each group runs its own consensus. To be cheap, each
call must be served by one replica with no consensus round. But replicas trail by different amounts, and a page does not
know its keys beforehand: the product names the seller, and the session names the tier. So the page needs a rule, fixed
before its first call, that tells any replica of any group which height to read.

## Designs set aside

These counts come from a small model with lagging replicas that was made before building, not from Stillframe's code.
They are wrong answers among 169,000 reads. Frames had none.

| Design | What went wrong |
|---|---|
| Every hop reads its replica's newest height; the token holds a minimum for each group | Two heights of one group in one answer (14,750), an effect without its cause (7,749), readers who disagree on the order of two updates (22,983) |
| A vector of heights, closed under causality | It never waits and outlives a group's majority, but readers still disagree on order (8,816), and the token grows with the cluster |
| A sequencer group that publishes vectors | Correct and free of clocks, but when it stops, every group's updates stop |

Two more were ruled out by argument. Forbidding updates to call chained reads removes checkout, the case that the project
exists for. Having each replica repeat an update's chain multiplies its traffic by seven, and makes replay depend on other
groups' old snapshots for ever.

## What others do

**The Internet Computer** has the same programming model: replicated services, updates through consensus, and queries
answered by one node. A *composite query* may call other queries, but only within its subnet, and an update may not call
one [1]. Staying in a subnet avoids our problem instead of solving it. For trust, a canister may set 32 bytes of *certified
data* during an update, and a query can attach a certificate for them. The certificate is not available in a composite
query's callbacks, nor in the canisters that it calls [2]. So what is certified is a value that an update stored, and the
application maintains whatever hash structure stands behind those 32 bytes.

**Spanner** is the closest mechanism. Timestamps rise within each Paxos group, and a replica serves a read at `t` once its
*safe time* has reached `t`. Safe time is the last applied write, held back by any prepared transaction. In an idle group
it advances by the leader's promise about its next timestamp, every 8 s or on demand, and disjoint leader leases keep
that promise across leaders. Real-time order comes from *commit wait*: a write stays invisible until TrueTime says that its
timestamp has passed [3].

**CockroachDB** lets a follower read at or below a *closed timestamp*: the leaseholder's promise that no write at or
below it will apply after a given log position [4]. By default it trails the present by 3 s, and a side channel advances
it every 200 ms [5]. Picking the freshest timestamp that nearby replicas can serve needs the read's keys in advance, so
the design for bounded-staleness reads limits them to one statement, and at first to one row [6].

**Zanzibar** evaluates a deep, fanned-out check at one Spanner snapshot. A *zookie* is an opaque timestamp that the client
keeps, and is a lower bound on that snapshot, which leaves the server free to pick one that is already replicated. Cached
results are keyed by snapshot, so timestamps are rounded to 1 or 10 s to make checks share them [7].

## Frames beside them

| | Internet Computer | Spanner | CockroachDB | Zanzibar | Stillframe |
|---|---|---|---|---|---|
| One state across | a subnet | all groups | all ranges | all groups | all groups |
| A replica may serve when | no condition across subnets | `t` ≤ safe time | `t` ≤ closed timestamp | as Spanner | it has certified a block stamped at or after `t` |
| An idle group advances | | every 8 s, or on demand | every 200 ms, 3 s behind | as Spanner | every 250 ms, or on demand |
| That promise rests on | | leases and TrueTime | leases | as Spanner | the log alone |
| The client carries | | a timestamp or a staleness bound | the same | a zookie | a token |
| A client can check | stored values | | | | a computed answer, by running it again on proven rows |

What we took, and where we differ:

- **A seal is safe time without leases.** The promise is a committed block, perhaps an empty one, and every replica applies
  `max(proposed, previous + 1)`. No new leader and no clock can break it. The price is a consensus round for each advance,
  which is affordable for tens of groups and would not be for CockroachDB's 50,000 replicas to a store [4].
- **Nothing holds a seal back.** Spanner's prepared transactions and CockroachDB's intents both can. Stillframe has no
  transaction across groups, only messages. The price falls on applications: checkout needs a pending state and callbacks.
- **The hold replaces commit wait.** An update's reply waits until every group has sealed its stamp, so whatever is sent
  afterwards is stamped later. That asks the other groups instead of a clock. It also means that a fresh token is already
  servable everywhere, whereas Zanzibar's recent zookies often need a trip to another region. The price is that every
  update waits for the slowest group. A silent group is left out after 500 ms, and [words](order.md) then keep reads from the frames at which order is unknown.
- **The frame is picked without knowing the keys.** Groups tell each other what they have sealed, and a read takes the
  newest stamp that all have. That is the negotiation of [6], done ahead of time for everyone. The price is that one slow
  group makes every page staler, up to the 2 s limit.
- **The token is a zookie**: one stamp, opaque, a lower bound, of one size for any cluster. It is also authenticated,
  because stamps pull the cluster's clock forward and a forged one must not.
- **Rounding is fine-grained, and reuse does not depend on it.** Stamps are cut on a 5 ms grid that all groups share, so that
  one round of blocks seals one frame. A cached row stays valid from frame to frame until its group's stream of changed keys
  names it. Zanzibar's scheme trades seconds of staleness for hits; this one pays for the stream instead.
- **The platform certifies all state**, not 32 bytes that the application maintains. A chain's answer enters an update as a
  logged input, which is what lets an update call one. Our consensus tolerates crashes and not liars, so a certificate is a
  weaker statement than a subnet's.

## Sources

1. Internet Computer documentation, [Composite queries](https://internetcomputer.org/docs/current/developer-docs/smart-contracts/advanced-features/composite-query)
   and [Advanced canister calls](https://internetcomputer.org/docs/current/tutorials/developer-liftoff/level-2/2.2-advanced-canister-calls) (their opening sections).
2. [The Internet Computer Interface Specification](https://github.com/dfinity/portal/blob/0106bd5efb3ea287b839703c0ee3341d5e24cd2b/docs/references/ic-interface-spec.md), "Certified data".
3. Corbett et al., *Spanner: Google's Globally-Distributed Database*, OSDI 2012, sections 4.1 and 4.2, read in a third party's
   transcription; and Spanner's [Timestamp bounds](https://cloud.google.com/spanner/docs/timestamp-bounds).
4. CockroachDB RFC, [Follower Reads](https://github.com/cockroachdb/cockroach/blob/0116efa235b0dfd0e4fb375171b1e140e0cf9605/docs/RFCS/20180603_follower_reads.md), 2018. Much of the mechanism was rebuilt in version 21.1.
5. CockroachDB, [`closedts/setting.go`](https://github.com/cockroachdb/cockroach/blob/01b2247e6a345fa9ab3e2ca7df69d9f95f8c96f6/pkg/kv/kvserver/closedts/setting.go).
6. CockroachDB RFC, [Bounded Staleness Reads](https://github.com/cockroachdb/cockroach/blob/0555d3655b09e52b6a29016c75ea6bfe9f1bacf0/docs/RFCS/20210519_bounded_staleness_reads.md), 2021.
7. Pang et al., [*Zanzibar: Google's Consistent, Global Authorization System*](http://zanzibar.tech), 2019. We read its opening, passages
   quoted in others' notes, and MIT 6.5840's [questions on it](http://nil.csail.mit.edu/6.5840/2023/papers/zanzibar-faq.txt), not the whole paper.
