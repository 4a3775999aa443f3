# 3481: A backfill's restart was forgotten if its first row failed

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** The command named a row of the old pass. The next run finished the old pass, with status 0, and ten rows kept a wrong value (`failed-restart-of-backfill-is-forgotten`).
- **Cause.** A pass was stored only with a step that succeeded.
- **Fix.** A restart first stores its pass in each shard, by a step of no rows. Before `upgrade`, nodes refuse that step, so the command says that the pass has not begun, and to repeat `--restart`.
- **Test.** `BackfillTest.aRestartThatFailsAtItsFirstRowHasBegun` failed without the fix.
- **Cost.** The step of no rows needs cluster version 7.
