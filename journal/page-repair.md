# Copying only what differs, and repairing pages

## The problem

A copy from a peer sent the whole state and built it in memory. A page can also rot long after it was written.

## Finding what differs

| Option | For | Against |
|---|---|---|
| **Each place has a height at which the tree had that page. The source leaves out what is no newer than the receiver's checkpoint** | The same stream of chunks, with no more round trips. The root hash checks it, and a mistake falls back to a whole copy | An unchanged chunk still costs a request |
| Compare hashes downward | Exact | Not built. A round trip for each level, and a second protocol for large values |

`PageDamageTest` holds a small change, and the repair of five pages, to under a twentieth of the state.

## A job that meets a damaged page

It cannot end, and no caller should have to handle that. So the node leaves a note and restarts in place. The replica then checks all its pages, and
names the damaged ranges to its source. Fetching only that page while the job waits was rejected, since no peer need still have it.

The costs: a shared node restarts all its replicas, and a group in which every replica has damage stays down, even if the pages differ.

## What failed

- A repairing replica with the longest log refused every candidate, and would not stand itself. A random seed found it. It now leads until the others have its entries.
- Its log, which is in memory, grew for as long as the repair took. It now ignores entries beyond a bound.
