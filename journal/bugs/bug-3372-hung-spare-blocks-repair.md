# 3372: A spare whose disk hung in its copy kept a sound spare waiting

- **How it showed.** A tester of repairs (a model) hung the disk of the first of two spares as it copied (`hung-spare-blocks-repair`). The lost node was never replaced.
- **Cause.** Nothing watched the disks of a spare's copies, and the controller kept to the spare that was copying unless that was silent.
- **Fix.** A spare with a disk call that has lasted 15 s says so in the roll call, and any other that suits goes first. A lone spare is kept, since it may only be slow.
- **Test.** `RepairTest.aSpareWhoseDiskHangsInItsCopyMakesWayForAnother`.
