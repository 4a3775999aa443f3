# Release 0.6.0

The upgrade, the old releases' data and the package were checked as an operator would, by the changelog's and the manual's words alone.
All of it ran on three cores that other work shared, so no time here is a figure of the product.

## A loaded cluster of 0.5.0

A project tracker that was written and built against 0.5.0 ran unchanged, with 20,000 issues, indexes, messages and timers. Its own checker compared random calls with a model.
The Java and TypeScript clients of 0.5.0 each made numbered issues on four threads, and read each back. The Java client also followed the table, and the other watched a page.
They ran from before `upgrade --check` until after the upgrade, when 0.6.0's clients joined them.

| Cluster | Acknowledged updates | Missing, repeated or wrong |
|---|--:|--:|
| 4 groups of 3 on shared nodes, with TLS and a reader | 9,733 | 0 |
| 2 groups of 3 on separate nodes, which first went back from step 4 to 0.5.0 | 11,943 | 0 |

Every issue was found by the table and by an index, also after another restart. A token, a proof and an idempotency key of 0.5.0 still held. The backup of step 3 restored with all that was acknowledged before it.
Each follower's copy was exact. The old follower began again once, as it may after a restart of all nodes.

## All five releases

`ReleasedFormatsTest` has recordings of groups of one, and its first three were not written by the released commits. So each release itself (`5b61dd7`, `d6404a1`, `0b03404d`, `cb5cb690`
and `5f48fcbd`) also ran 2 groups of 3 with TLS, and was upgraded. Its rows, tokens, idempotency keys, proofs and backup all held. The first two needed `--declare-later`, the first also `--empty`, and the third
a jar that declares its tables, as the changelog says.

## The package

The demo ran from a fresh clone and from the archive, and the whole tutorial ran from the archive, with Node.js in the place of its browser. That found three faults, which are fixed:

- 32 links of the manual led to files that the archive lacked. It now has the journal too, and `TutorialTest` checks the links.
- The demo suggested `./stillframe`, which only a checkout has.
- A new project's tests printed the JVM's warning about native access.

## After the last fix

These ran again on the product code of `71875248`, and passed: the loaded upgrade on shared nodes, with 9,428 acknowledged updates, all five releases with groups of one, both demos and the tutorial.
They passed once more on `2ccf1e08`. The only later change is a refusal in `apply`.
`71875248` also wrote 0.6.0's recording. In one try at it, a `fresh` read with a proof got a 503 just after `reader remove`, on overloaded cores. Its reason was not kept.

## Other things that were tried

Nothing was wrong in these.

| What | How |
|---|---|
| Time zones | 16 operations on 1,827 pairs of a zone and a time, most in a gap or an overlap, gave what the JDK gives |
| `rows`, `put`, `delete` and `top` | About 40 commands, many of them mistaken, on nested records and unique indexes |
| Local indexes | Scans, cursors and unique keys, through a resharding and a restore |
| A backup's limits | They were the nodes', and not those of the operator's edited file |
| The notes on the upgrade | A limited admin key, retired limits, a revoked key, a user's token, an old cursor, a follower's position and a stale folder each did as the notes say |

## The changelog

It had 12,900 words, most of them lists of fixes, and steps that an upgrade straight to 0.6.0 no longer takes. Those are in its version at `2a449030`.
The steps that still hold are under the release that brought them.
