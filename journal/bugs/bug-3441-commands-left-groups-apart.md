# 3441: Two endpoint commands left the groups apart

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `two-endpoint-commands-leave-groups-apart`, both commands succeeded while a link was cut, and two groups kept different URLs.
- **Cause.** A command told each group by itself, and the earlier could land last.
- **Fix.** Only the first group takes a change, and [numbers it](../endpoint-revisions.md). Its leader offers the whole list until every group has it, and the command waits for that.
- **Test.** `OutsideCallsTest.noGroupGoesBackOnAChangeOrTakesOneOfItsOwn` and `aGroupThatWasAwayCatchesUpWithNoCommand`.
- **Cost.** It begins with cluster version 7. While the first group is down, only `pause` reaches the others.
- **A bug that the fix made.** A tester of it (a model) found that with the first group down, `pause` reached the others 8 s later, and its error hid which of them had missed it (`pause-is-late-while-first-group-is-down`, and `failed-pause-names-only-first-group`, which is a quick script). They are now told after 1 s, and the error names each.
