# Bug 149: every read that called `cx.now()` fetched a row

- **Found by** the tester of the core (a model), before 0.3.0.
- **How it showed.** A full reader fetched 200 rows for 200 reads. At 50 ms from the voters it refused 37% of 8,000 such reads a second.
  0.2.0 did not.
- **Cause.** The time of day had become a row of each group, in a part of the keys that no store held.
- **Fix.** The store holds that row as it holds the row of the deployed versions.
- **Test.** `TimeOnReadersTest`, which failed without the fix. The script is `now-fetches-every-read`.
- **Cost.** One more table of one row for each group.
