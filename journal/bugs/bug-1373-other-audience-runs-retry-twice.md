# 1373: A retry with a token for another audience ran twice

- **Found by** the tester of the clients (a model).
- **How it showed.** Two keys for users named one issuer. A reply was lost, `userToken` then gave a token for the other key, and the update ran again.
- **Cause.** A user is a key and a subject, and a node picks the key by issuer and audience. The TypeScript client compared only issuer and subject.
- **Fix.** It compares the audiences too.
- **Test.** The test of another audience in `users.test.ts` was seen to fail without the fix, and to pass with it.
- **Cost.** A page whose tokens change their audiences must make a new client.
- **What remains.** By the code, a key for users that is added again under another name also makes new users, whose retries run again. No client can see that.
