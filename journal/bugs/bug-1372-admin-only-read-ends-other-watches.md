# 1372: A read that came to need the admin key ended a program's other watches

- **Found by** the tester of the clients (a model).
- **How it showed.** After such a deployment, a watch of another read ended as `unauthorized`.
- **Cause.** The TypeScript client blamed its key for any `unauthorized` that ended a stream.
- **Fix.** A program's watches are then tried one by one, and only the refused one ends.
- **Test.** The test of the admin key in `watch.test.ts` was seen to fail without the fix, and to pass with it.
- **Cost.** A revoked key takes two more requests to end all watches.
