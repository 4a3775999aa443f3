# 3480: Rows of two shards counted as one

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** The key 11 of `jobs-1` and the key 1 of `jobs-11` had a whole file refused (`file-of-two-shards-rows-is-refused`).
- **Cause.** The shard and the key were joined with nothing between.
- **Fix.** They are kept apart.
- **Test.** The script is among the quick ones, and failed without the fix.
