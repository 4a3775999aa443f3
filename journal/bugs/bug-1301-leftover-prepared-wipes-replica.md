# 1301: A node that was killed in an upgrade later deleted its own log

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** A node with an empty disk was killed just after an upgrade's decision. A later restart, with one
other disk lost, took a counter of 23 back to 3.

**Cause.** That of bug 1300. The second start skipped the pause and kept `prepared/`, and the third deleted the log with
which the node had acknowledged updates.

**Fix.** That of bug 1300.

**Test.** That of bug 1300, and the script `leftover-prepared-wipes-replica`.

**Cost.** None beyond that of bug 1300.
