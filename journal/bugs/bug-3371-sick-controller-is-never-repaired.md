# 3371: The controller's own node was never repaired if the others were readers

- **How it showed.** A tester of repairs (a model) failed one replica's files on the controller's node, in the default layout for three hosts (`sick-controller-is-never-repaired`). The repair waited for ever for another replica to lead.
- **Cause.** The controller shed its lead as a busy leader does, which passes over readers and busy nodes.
- **Fix.** It hands over if any follower is willing. Nodes that are overdue themselves are not, so the lead does not go round among them.
- **Test.** `RepairTest.soIsTheControllersOwnNodeIfTheOthersAreReaders`.
