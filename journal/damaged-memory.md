# Rows that are damaged in memory

**The problem.** A bit that flips in a reader's memory can reach an answer (bugs [3532](bugs/bug-3532-damaged-rows-are-kept.md) and [3904](bugs/bug-3904-lanes-serve-damaged-leaves.md)). `row-damaged-in-memory-is-served` shows it.

## Which promise it breaks

Such an answer is not what the code computes at its heights, against the words of P2. But the promises assume that nodes fail and do not lie, and their damage is that of disks.
A node whose memory changes under it lies, so this is outside them. A proof catches it, since the voters sign the rows. What the promises do cover is that the damage must not outlive the process, which bug 3532 fixed.

No check inside the process can end it. A row is checked in one place and used in another, so the bit can flip in the lane's copy, the decoded value, the compiled code or the socket's buffer.
Checks only shorten the time in which a row is exposed, from months to microseconds. To end it takes ECC memory, or a second node that computes each page, which doubles its cost.

## What each check costs

We patched `46bd0d1d` so that the checks could be switched while it ran. `stillframe bench stages --scale 0.2 --seconds 10` then drew a variant for each 50 pages, since whole runs on the busy cores differed fivefold.
These are the medians of a page's CPU time in µs, of 550 to 2,100 draws each.

| Check | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| None | 19.09 | 15.12 | 22.33 |
| None again, as a control | 19.37 | 15.07 | 21.53 |
| **A leaf's CRC-32C, at each copy** | 19.18 | 15.07 | 21.55 |
| That, a parity word of each bucket, and a CRC-32C of each value that a bucket points to and of each kept result | 20.33 | 16.05 | 23.18 |

The first check is lost in the noise, and is kept. The others cost 5.6 to 6.3% of a page. They were only computed, and never stored, so that leaves out the writer's part, and the room:
a bucket has no spare bits, and a pointer would grow from 6 bytes to 7 or more. They were not built, since they would slow every page for a fault that ECC memory corrects.

| Option that was not built | Why |
|---|---|
| The writer compares the hash indexes with their leaves in the background | It costs a page nothing, but a wrong row is served until its turn comes |
| No hash indexes, so that each lookup copies a leaf | A lookup then has several cache misses where it has one, and kept results are still unchecked |

## What is left

A lookup through a hash index, and a kept result, are served unchecked. So is all that lies on the heap, such as the branches that lead to the leaves.
