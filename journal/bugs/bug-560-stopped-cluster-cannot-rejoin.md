# Bug 560: a stopped cluster refused the deployment that its backup needed

- **Found by** the tester of [the final backup](../final-backup.md) (a model), by listing what a group needs to rejoin after a lost majority.
- **How it showed.** `backup --final` was killed after the stop. A group then lost its majority, and with it a deployment with `--erase`. `status` asked for that jar again.
  With `--erase` the stopped group refused it, and without it the other did. So the cluster took no update, and could never be backed up.
- **Cause.** A stopped group took the jar that it ran only with no `--erase`. A stop could also fall between the two rounds of a deployment, or follow an interrupted one.
  The groups then stayed on different releases, and neither could be deployed to a group that had to rejoin.
- **Fix.** A stopped group takes any deployment that changes nothing in it (`RepeatedDeployment`). All groups stop on the same releases: the command waits for that,
  and a group that is reserved for a deployment or a drop does not stop yet.
- **Not chosen.** Stopped groups could take any deployment while a group is apart. But a backup may have been finished before the loss, and would lack that deployment.
- **Test.** `FinalStopTest`, and the scripts `stopped-cluster-lost-erasing` and `final-backup-after-half-deployment`. All failed before.
- **What remains.** Two cases were read from the code, and not run. Each needs an unfinished final backup and a lost majority, and leaves only an earlier backup.
  One is a group that has lost a move of a removed service, and asks for a version that has it. The other is a deployment whose node dies between its rounds just as the groups stop.
