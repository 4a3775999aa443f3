# 3362: One forbidden repair kept all others waiting

- **How it showed.** A tester of self-repair (a model) cut the controller off from one node, and then killed another. No repair came in 60 s (`cut-link-blocks-another-repair`).
- **Cause.** The controller chose the node that had been silent longest, and only then asked whether it might be repaired.
- **Fix.** Repairs that were found to be forbidden take turns.
- **Test.** `RepairTest.aNodeThatOnlyTheControllerMissesHoldsUpNoOtherRepair` fails if they do not.
