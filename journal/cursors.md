# Cursors and positions name what they belong to

## The problem

A position was a bare place. An index's cursor was the last entry's bytes, so the index that replaced it, or the same list in another order, went on from a place that meant nothing there. In one run
it gave none of the 90 rows that remained, and no error. A table's page fitted any table. A follower that was given another table's position never read the rows. A cursor also showed its row's keys to an end user.

| Position | What it names now | A foreign one |
|---|---|---|
| An index's cursor | The cluster, the index, the jar that added it, the direction, and the key or prefix | Is rejected as `bad_cursor` |
| A table's page | The table, and by its token the cluster | Gets `bad_token` |
| A follower's position | The same | Begins again |

A token alone names a frame and no place in a table, so `changes?token=` still takes any answer's. `export`, `timers` and backfills keep their places to themselves, and watches resume by token.

The bounds of `between` are left out, since a window that follows the clock is a fair use. The jar is there because an index may be removed, and return under its name with another function.
Reading the index's key costs a paged scan one more call. A stamp would do too, but would void the cursors at a rollback, and differ between groups.

## The cipher

Replicas must compute the same cursor in an update, readers reuse results, and the verifier runs the read again. So there can be no nonce. AES key wrap with padding is deterministic and authenticated, and one call of the JDK.
GCM with a fixed nonce would leak the difference of two cursors, and the JDK has no SIV. A place is padded to a multiple of 32 bytes. Equal places give equal cursors, which a page shows anyway.

## The key, and what a proof reveals

| Option | Why, or why not |
|---|---|
| **A key for each index, in a row of its first shard** | It survives a restore. A proof has it as one more certified row, so neither proofs nor the verifier know of cursors. An older index must be given one, and its paged scans are `unavailable` for that one block |
| One key, a hash of the founding secret | We built this first, since it stores nothing. But a restored cluster rejected the cursors in its own rows and messages, so a job that paged by messages could not go on (bug 2440). One proof also revealed the key of every index |
| The proof lists each cursor with its place | It reveals no key, but a lying node could name any place, and prove a page that skips rows |
| A key for each index, derived and not stored | The groups could not vouch for it without knowing which indexes a read scanned. A lying node could then have a true cursor rejected, which service code may catch |

The key is a hash of the founding secret, the index's name and the jar that added it. A restored cluster takes the cursors of the old one, which is harmless, since a place means the same in both.

A proof has the key only if its read took or gave a cursor. Whoever holds such a proof can read that index's cursors, and can make some up, which only narrow a range.
We took that price, since proofs already need a key of their own, and show whole rows.

`CursorsTest`, `CursorProofTest` and both clients' tests of followers check these rules.
