# 3442: A removed endpoint's calls were sent later

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `removed-endpoints-calls-are-sent-later`, five calls waited out a `Retry-After` through `endpoint remove`. Once the name was set again, all were charged.
- **Cause.** A call was looked at only when its next try was due, and knew its endpoint only by name.
- **Fix.** A removed endpoint's queue fails whole, due or not, as soon as its tries under way have ended. Under cluster version 7 a call also stores the revision that added its endpoint, and is queued by that. So a later endpoint of the name never gets it, however soon that comes, and wherever its shard has moved.
- **Test.** `OutsideCallsTest.aRemovalFailsWaitingCallsAtOnceThoughItsNameIsBack` and `soItDoesBeforeVersion7ButHearsOutATryUnderWay`.
- **Cost.** About 18 bytes more for each call. A lowered `--give-up-seconds` still ends a call only when its next try is due, though that try is not sent.
