# Bug 92: updates for a group that was down took every connection

- **Found by** the tester of the clients' record under faults (a model), on 0.2.0.
- **How it showed.** About 40% of the calls that stayed inside a healthy group lost their connection.
- **Cause.** Each such update waited for its deadline, and a group's share applied only once a node had more updates than it can have
  connections.
- **Fix.** A group that has settled nothing for half a second gets a fixed share: all groups' shares together are half of the node's room.
  **The other half of this bug, a group with slow disks, is still open.**
- **Test.** `WaitingUpdatesTest.thoseForAGroupThatIsDownLeaveMostConnectionsToOthers`, which failed without the fix. The script is
  `dead-group-shuts-out-calls`.
- **Cost.** During an outage of over half a second, updates beyond the share are `overloaded` though they might have been served in time.
