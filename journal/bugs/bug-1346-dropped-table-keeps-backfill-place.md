# 1346: A backfill skipped 600 rows of a table that had been dropped and had returned

**Found by:** a tester of 0.4.0 (a model), with the script `dropped-table-keeps-backfill-place`.

**How it showed:** A backfill stopped at row 600. After a drop, a return and 1,000 new rows, it visited 400 and reported
1,000.

**Cause:** Moves, reshardings, drops and restores each had their own list of what a shard owns, and that of the drop
lacked backfills.

**Fix:** `ShardState` says which spaces are a shard's. A move takes those, and a resharding, a drop and a restore each
have a switch with no default. A drop deletes the places in its first round, in every group, since a group with none of
the rows may not be reached by a repeat. For the same reason such a group now cleans its page files then, which may have
rows that it once held or borrowed. A service that 0.4.0 dropped loses its places when it returns.

**Test:** `BackfillPlacesTest.aDropForgetsThem`, seen to fail without the fix and to pass with it. So was the script
`dropped-rows-leave-former-holder`, for the page files.

**Cost:** Dropping a table makes every group rewrite its page files, as dropping a service did. For a single table that
0.4.0 dropped, or a service that has returned already, run the backfill with `--restart`.
