# 3435: A long reply made its callback fail

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `long-reply-loses-its-callback`, 900 kB of windows-1251 ended the call, and its callback lay among the failed messages as `over_budget`.
- **Cause.** The limit counted bytes on the wire, and each became three. The callback did start, but the row in which it kept the reply passed `value_bytes`.
- **Fix.** The charset is heeded (bug 3432). The leader also compares the decoded body and the context with `value_bytes`. A success that does not fit is unknown, and a refusal's body is cut.
- **Test.** `OutsideCallsTest.aReplyThatItsCallbackCouldNotStoreIsTooLong`.
