# Bug 127: the TypeScript client moved to another cluster too, and two `call`s raced for the token

- **Found by** a reader of the code (a model), on 0.2.0.
- **How it showed.** It was only suspected. Both were then shown in tests, not on real processes.
- **Cause.** As in bugs 58 and 57.
- **Fix.** As there.
- **Test.** A case of `client.test.ts`, and `TokenFileTest`. Each failed without its fix.
- **Cost.** None.
