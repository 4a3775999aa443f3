# 3361: A begun change kept every repair waiting

- **How it showed.** A tester of self-repair (a model) left a sound spare waiting beside an unstarted spare, `group add` (bug 3111), a resizing, and a repair whose spare was lost: `unstarted-spare-blocks-repair`, `group-add-blocks-repair`, `resize-blocks-repair` and `lost-spare-blocks-all-repairs`.
- **Cause.** No repair could pass a begun change, and such a change waited for machines that might never come.
- **Fix.** A repair that is due and allowed ends the change, and takes back an agreed epoch that cannot begin. A handover is agreed only as its last step, so one whose spare is lost can be given up. See [the decision](../evictions.md#repairs-go-first).
- **Test.** `DeathsTest` kills each node at each step of 14 kinds of change. It found two more waits: a new group that loses a node before its first election, and `spread` with a lost spare. `RepairTest` has the stories of the scripts. Three planted bugs in this rule are each caught.
- **Cost.** The command of a change that gives way fails, and must be run again.
