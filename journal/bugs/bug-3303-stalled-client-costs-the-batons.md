# 3303: a client that took nothing cost a clean restart its votes

**Found by** a tester of the core (a model), with `frozen-client-costs-clean-restart-its-vote`. Beside a lost machine, every group then waited for a forced election.

**Cause.** A node left its batons only once every lane had ended, and a connection with unsent bytes never did. A node that was removed, or restarted for stuck code, could wait so too.

**Fix.** `Stop` has the times. The node departs when it has no clients left, or 7.5 s after the signal, and waits for clients for only 0.5 s more.

This is also the fix of bug 3112, in which a node with no majority logged `stopped` after 9.1 s, and on saturated cores had not exited at 10 s. Calls had 9 s, and a baton that nobody takes has 1 s. Both now end by 8.5 s, and the
process stops waiting at 9 s, not 9.4. No time can be promised on cores that a process does not get, and that run was not repeated.

**Test.** `StalledClientStopTest`.

**Cost.** A call at a stopping node has 7.5 s, and had 9 s.
