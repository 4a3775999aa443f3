# Bug 269: text that is not ASCII stopped a follower for good

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** After 2 MB of Chinese text in each of eight groups, every request was `overloaded`, also on an idle cluster.
- **Cause.** Changes were measured in characters, so their 16 MiB could be 48. Nothing compared the finished answer with what HTTP can send.
- **Fix.** Lines are kept and measured as UTF-8. An answer is measured before it is built. One that is too long and cannot be cut is
  `bad_token`, or `service_error` for a row. `overloaded` is left for a request that gives way to earlier ones.
- **Test.** `StrainedFollowerTest.noAnswerOfWideTextIsLongerThanAnyNodeCanSend`, which failed without the fix. The script is
  `follower-stuck-on-wide-text`.
- **Cost.** None.
