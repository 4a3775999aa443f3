# Bug 191: the TypeScript client changed a large decimal that it sent back

- **Found by** `ClientsTest`, and the tester of the fixes to the clients (a model).
- **How it showed.** 123456789000000000000.00 came back as 123456788999999995904.
- **Cause.** With the fix of bug 108, a whole number beyond 2^53 was sent by its binary value, while a decimal arrives as a number if that
  prints the same.
- **Fix.** That part was taken out. A `long` beyond 2^53 must be given as a `bigint`, as before.
- **Test.** `ClientsTest.typeScriptReadsAndSendsBackEveryKindOfValue`, which failed without the fix, and a case of `json.test.ts`. The
  script is `typescript-changes-large-decimal`.
- **Cost.** None.
