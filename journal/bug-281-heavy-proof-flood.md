# Bug 281: a flood of proofs with few ranges and many bytes collapses (open)

- **Found by** the tester of the clients (a model).
- **How it showed.** 100 callers of a proof of one range and 7 MB of rows got 0 to 0.1 proofs a second, where one caller got 4 to 5. With heaps
  of 192 MiB a replica ran out of memory in three of three runs, and small updates took 4 s.
- **Cause.** Admission counts ranges and keys, and learns the size of the rows only once the work is done. Replicas reserved no room for them.
- **Done so far.** With the fix of [bug 135](bug-135-proof-shows-neighbours.md), a replica reserves room before it keeps the large rows of a proof of
  format 2, and refuses what has waited too long. In one run no node ended, and the slowest update took 1.3 s.
- **What remains.** That run served 0.2 proofs a second against one caller's 3.5, and 551 calls ended in `deadline`, so `heavy-proof-flood` still
  fails. Admitting a proof by the bytes that its read has seen was not tried. Rows of format 1 are still built with no room reserved.
