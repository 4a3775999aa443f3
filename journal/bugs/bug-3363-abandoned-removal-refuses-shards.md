# 3363: A removal that was displaced left its group refusing shards

- **How it showed.** A tester of self-repair (a model) displaced a waiting `group remove` with a command that takes no epoch. Moves to that group then failed for good (`abandoned-removal-refuses-shards`).
- **Cause.** Only a later epoch ends a group's mark of retirement.
- **Fix.** A wish that has displaced another, and has taken no epoch, ends with one that changes nothing.
- **Test.** `ControllerTest.aGroupTakesShardsAgainOnce…` fails without that epoch.
