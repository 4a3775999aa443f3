# Cleaning page files, and what pins them

## The problem

Page files only grow. A page cannot move unless its parent is written again, and a backup or a peer's copy may read an old root for minutes.

## Which files to clean

| Option | For | Against |
|---|---|---|
| **The oldest, as a part of each save** | Each place names the oldest file below it, so the tree itself says what is left to move. Nothing else is kept, or recovered | Cold rows are copied once in each cycle |
| The emptiest | Less copying under skew | Not built. It needs a count of live bytes for each file, and a way from a page to its parent |

Cleaning begins at 1.7 times the live pages, and moves three bytes for each new one. In `PagingBenchmark`, with ten million rows and 300,000 random puts, the
files reached 1.8 times the rows, with the deleted ones that were still open. After an hour of overwrites on a real node, its whole folder took 2.1 times the rows.

## What pins a file

| Option | For | Against |
|---|---|---|
| **Reachability: a place refers to its files, and a deleted file stays open until it is collected** | Holding a snapshot is all that a caller does, as before | Room returns late. A node asks for a collection at 256 MiB, for at most a twentieth of the time |
| Pins that are taken and released | Room returns at once | Every holder of a snapshot can forget one. And a node that is evicted and loaded again has two objects, of which cleaning tells only one its new place |

A save therefore moves whatever it finds in a deleted file, whatever its allowance.

## The cost

Overwritten and erased values stay on disk until their file is cleaned, which never happens in a group that writes little.
