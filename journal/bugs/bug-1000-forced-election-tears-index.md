# Bug 1000: after a forced election, a scan of an index misses rows

A row and each of its [entries](../indexes.md) are lent and given back one by one. A group that loses its last blocks may therefore keep some of them and lose the rest, as a lender or as a borrower.
It may also forget that a row gave up a unique key, which another group's row has taken since. On real processes, a scan then listed 4 of 8 rows, and 3 unique keys had two holders, with no error.

| Option | Why, or why not |
|---|---|
| Tell the operator to rename the index | Scans are wrong until then |
| Give a row and its entries back in one note | It does not mend a lender that goes back to between two grants, or a unique key |
| Refill only where the group's state has loans | Shards are moved and merged while groups are apart, and leave their loans behind |
| **Refill all of that group's indexes, and those that others had lent to it** | Chosen, and the only one built. Scans are refused for one fill after a rare disaster |

**The rule.** The block that ends a group's time apart gives all its shards fill rows. The block in which another group hears of the loss does so wherever an indexed row or an entry is still lent to that group.
A loan that has ended was not torn there, and the group gives nothing back until all have heard.

A fill's first stage used to delete every old entry, which would have let updates take keys that are in use. It now deletes only entries that are not their rows'. `stillframe torn` leaves entries out.

**Tests.** `p12-atomic/indexes-after-forced-election`, and two scenarios in `IndexTest`, for the group that loses and for its lender. All three failed before.
