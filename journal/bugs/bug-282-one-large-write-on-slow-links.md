# Bug 282: where all links are slow, one large write stops its group for long (open)

- **Found by** the tester of the fixes (a model).
- **How it showed.** On links of 8 Mbit/s, one write of 1.5 MB stopped small updates for 20 to 42 s. Before the fix of bug 251 it was 9.5 s.
- **Likely cause.** The leader is replaced after 1 s, and its successor proposes the command again while the first batches still fill the links.
  `Submissions` also sends further copies, as if links carried 8 MB a second.
- **What was tried.** Sending no copy until the last had had 2 µs a byte to arrive. On real processes the stall was then 16.8 and 17.4 s, still
  over the script's 15 s. And in the simulator a write of 1 MB no longer succeeded within 5 s when only the link to the leader was cut. It was not kept.
- **Why the fix of bug 251 stays.** That bug is worse: one node's slow links stopped its group for over 90 s, though a healthy majority could have served.
- **Test.** The script `one-large-write-on-slow-links`, which fails.
