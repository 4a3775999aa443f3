# 1365: A client that slept ran an update twice

- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A reply was lost as the client's machine fell asleep for 400 s. Both clients then retried, after the key had expired, and reported success.
- **Cause.** Deadlines went by the monotonic clock, which stands still in a sleep. Nor was the deadline looked at after the pause before a retry, or after connecting. A late settlement could also be told that an update which had run had not.
- **Fix.** Deadlines count a leap of the wall clock as time that has passed. No retry begins after the deadline, and no request leaves over 1 s after it. `{"ran": false}` is believed only within the least time for which a cluster keeps keys.
- **Test.** `SleepTest` and `sleep.test.ts` were seen to fail without the fix, and to pass with it.
- **Cost.** If a client's wall clock is set forward, its calls that are under way lose that much time for retries.
