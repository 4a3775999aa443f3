# 1371: A token with a line break ended a program in Node.js

- **Found by** the tester of the clients (a model).
- **How it showed.** `observe` of such a token, and then a read inside `try`, ended the process with an unhandled rejection.
- **Cause.** Node.js throws on a header that it cannot send, and the client did not pass that rejection on.
- **Fix.** Tokens, keys and `traceparent` are sent with such characters spoilt, so that the node refuses or ignores them as usual. `observe` refuses a frame that is no number. Any other rejection reaches the caller.
- **Test.** The test of damaged text in `client.test.ts` was seen to fail without the fix, and to pass with it.
- **Cost.** None.
