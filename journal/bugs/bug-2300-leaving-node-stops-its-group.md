# Bug 2300: a group that shrank to two could stop for good

**Seen.** Seed 4000026 and market seeds 50091 and 60089. After `replicas 2`, a group said for ever that it had no answer from its third replica.

**Cause.** The controller told the nodes that leave of the last epoch 1.5 s before it stored that epoch itself, and they exited. A replica that
restarted in between still counted three, and needed the third to elect. So there was no controller to go on.

**Fix.** A node that leaves only turns its clients away at first. It hears of the epoch from a node that has stored it.

**Test.** `ControllerTest.aNodeThatLeavesStaysUntilItsGroupCanElectWithoutIt`, seen to fail without the fix.
