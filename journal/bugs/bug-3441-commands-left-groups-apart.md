# 3441: Two endpoint commands left the groups apart

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `two-endpoint-commands-leave-groups-apart`, both commands succeeded while a link was cut, and two groups kept different URLs.
- **Cause.** A command told each group by itself, and the earlier could land last.
- **Fix.** Only the first group takes a change, and [numbers it](../endpoint-revisions.md). Its leader offers the whole list until every group has it, and the command waits for that.
- **Test.** `OutsideCallsTest.noGroupGoesBackOnAChangeOrTakesOneOfItsOwn` and `aGroupThatWasAwayCatchesUpWithNoCommand`.
- **Cost.** It begins with cluster version 7. While the first group is down, only `pause` reaches the others.
