# Bug 155: after `group remove`, readers no longer rode out a late group

- **Found by** the tester of the core (a model), before 0.3.0.
- **How it showed.** A quarter to a third of the reads were refused during a pause of another group, and none without the removal.
- **Cause.** `Cover` and `Anchors` took the bound on group numbers for their count, so no frame was ever whole again.
- **Fix.** Both go by the groups that exist. A read that touched a removed group is still judged in full.
- **Test.** `LateGroupTest.norDoesItOnceAnotherGroupHasBeenRemoved`, which failed without the fix. The script is `group-remove-ends-refuge`.
- **Cost.** One look at each group that a read touched.
