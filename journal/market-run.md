# Every feature on one table

The seeds of 0.4.0 passed, and testers then showed 50 losses and wrong answers, nearly all where two features met. The
[market run](../simulator/README.md#every-feature-at-once) combines the features under one model.

## Undone fixes

`MarketBugsTest` has the edits that undo eight fixes. Each was compiled in alone, but not through that test, and seeds ran from 1
until one failed. Each has been caught, but no one commit has been seen to catch all eight.

| Undone fix | Seed at `c1980657` | Seed at `8a1a908b` | Rule |
|---|--:|--:|---|
| `callee-repeats-new-id` | 1 | 1 | `IDS_ARE_UNIQUE` |
| `reshard-during-fill-loses-entries` | 3 | 12 | `INDEX_MATCHES_TABLE` |
| `dropped-table-keeps-backfill-place` | 4 | 10 | `BACKFILL_VISITS_ONCE` |
| `plain-update-fails-on-torn-lent-rows` | 7 | 5 | `REFUSED_WHOLE` |
| `follower-forgets-borrower` | 11 | **Not in 24** | `COPY_IS_EXACT` |
| `returned-leader-runs-retry-twice` | 21, and 78 once the census came later | **Not in 166** | `KEY_RUNS_ONCE` |
| `read-after-outage-has-old-time` | Not in 83 | 6 | `STALENESS_LIMIT` |
| `rejoin-and-deployment-wait-for-each-other` | Not in 119 | 76 | `RECOVERS` |

The run has since been changed to [catch the two that it missed](eased-checks.md#the-two-undone-fixes). Without the edits, each seed in the table passes. At `8a1a908b`, the search for the retry ran only the seeds with a gradual loss, and
that for the rejoin only those with two groups and a loss amid a deployment.

The old time needed reads at the moment that a node returns, and the manual's bound on a fresh read's time. The rejoin became
likelier with losses just after a group's step in a change, while a lender has yet to take it.

The first version of the run caught few of these. It needed a service in a group that holds no shard of the table, a slow link,
updates that rely at once on an acknowledged write, reshardings soon after deployments, pauses of the whole cluster, and losses in
the middle of a deployment.

## What it found

It found bugs [1520](bugs/bug-1520-tiny-cache-stops-fill.md) and [1521](bugs/bug-1521-resharding-keeps-lost-deployment-out.md). Of seeds 1 to 119, only
the last failed with the core of `c1980657`, which was bug [1664](bugs/bug-1664-old-leader-stranded-in-silence.md). Backfills that never finished were
bug [1781](bugs/bug-1781-market-run-loses-sight-of-a-log.md). This is not traced:

- After a forced election, a message was kept as failed with "it may have run already". The manual describes that only for old
  disks. The run excuses it for messages from before the rejoin.

A backup from after a rejoin failed `ChannelAudit`, which is no bug. A sender that has lost updates has forgotten messages that ran,
so the two ends of its channel differ in the running cluster too. `backup` and `restore` only count messages with that class. The run
leaves that check out after a loss, and still audits the restored cluster.

## Seeds that failed

At `1cf55d60`, 6 of the market seeds 1,000 to 1,503 failed. Of the usual seeds 700,000 to 700,842, one did, which was
bug [1941](bugs/bug-1941-watch-is-fresh-after-suspension.md). Seed 1351 was the check's fault: after a lost split, the log shows a message
that is passed on to its key's shard as an error. The run now accepts that for messages from before the rejoin, which must then run. The rest were bugs
[1942](bugs/bug-1942-old-copy-keeps-erased-field.md), [1943](bugs/bug-1943-lost-resharding-misdirects-update.md) and
[1944](bugs/bug-1944-empty-table-keeps-backfill-place.md).

Of about 3,000 later seeds, four showed bugs 2120 to 2123, which have files in `bugs/`.

Two more failed at `a3a31182`, and replay only there. Seed 8098 was bug [2125](bugs/bug-2125-move-keeps-out-deployment-of-rejoin.md).

Seed 8571 was the model's fault. A deployment brought an erased field back. g1 switched by stamp 2,470,000 and wrote the field at 2,480,000. At that
frame a read in g0, which switched at about 2,505,000, scanned an index. Such a scan decodes rows with its caller's code, which had no such field.
The model now lets a scan of an index lack the field in all of its rows, from the start of an erasure until a deployment with the field has
answered. The scanning code must also [say that it lacks the field](eased-checks.md#the-missing-field).

## Excuses

A damaged page now needs a fault that damaged that disk. A watch of a moving cell must be fresh in one of its groups. The drill's
payers accept no lasting refusal. The market run holds expiry to the latest wall clock under every fault, needs a backup to finish
once all is calm, and then accepts no passing failure of an update.

The other excuses are narrowed as follows. Seeds 1 to 150 of the usual run broke none of the narrower rules.

| Excuse | What earns it now |
|---|---|
| A stale read or watch after a suspension | Its node was suspended with no sign, or relayed some read meanwhile. It is stale by no more than the clocks lost |
| A failure within a deadline of under 1 s | Half of that time has passed, a clock leapt ahead during the call, or an update was turned away as `overloaded` |
| `bad_request` for a reused key | Another call with the key was sent in time and may have run, and this call was never answered |
| A damaged page that the simulator mends | Its replica has begun no repair. Damage that it has met stays |
| An early expiry in `LeaseRun` | One machine's wall clock has lost a second |
| A passing failure of `Dealers` or `Librarians` | Faults or changes are still under way. Their closing calls must succeed at once. The unique index is last checked with every book but the duplicates |
| An acknowledged deal that no surviving log has | The old leader's log has it |
| A backup whose channels disagree | Its frame is after the start of a loss. `stillframe restore` accepts such a backup too |
