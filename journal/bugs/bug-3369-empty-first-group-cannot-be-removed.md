# 3369: An emptied first group that had lost its machines could not be removed

- **How it showed.** A tester of the controller (a model) emptied `g0`, and gave up its machines before `group remove`. No command got rid of it, so backups and deployments failed for good (`empty-first-group-cannot-be-removed`).
- **Cause.** Only the first group takes a wish, and nothing let it start on empty disks.
- **Fix.** `bootstrap` starts it once every other group has vouched that nothing leads there. It is then apart, and has no application, so its controller has the others write it off. The next group does not take the wish in its place, since a first group that is only cut off could agree on a rival epoch.
- **Test.** `ControllerTest.anEmptyFirstGroupThatIsFoundedAnew…` waited for ever without the second part. `OwnDataTest.aFirstGroupThatHasLostItsDisks…` runs the commands.
