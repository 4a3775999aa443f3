# Bug 2506: a killed `layout` did not name the nodes that it had stopped

**Seen.** A sibling restarted, its group waited for a stopped node, and the repeated command named only the unready siblings.

**Fix.** The controller's wait names the old nodes that are silent. If the first group itself has no leader, the command names its nodes that are down.

**Test.** `ControllerTest.aGroupThatWaitsForANodeThatAMoveHasStoppedNamesIt`.
