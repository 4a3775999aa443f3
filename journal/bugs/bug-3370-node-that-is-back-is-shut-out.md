# 3370: A node that had returned, or been mended, was shut out

- **How it showed.** A tester of repairs (a model) started a lost node during its spare's copy (`node-that-returns-during-copy-is-shut-out`), and ended a disk's fault before a repair was due (`mended-node-is-shut-out`). Both sound nodes were replaced within 20 s.
- **Cause.** The fix of bug 3368 counted a replica as broken for up to a quarter of `repair_after_ms` after its start, and a repair could end in that time.
- **Fix.** In that time a node only keeps its count, by answering no ping. No repair goes on while it answers the roll call, unless a replica is down, has a hung disk, or is in its first 2 s and does not serve yet.
- **Test.** `RepairTest.aNodeThatIsBackKeepsItsPlace…` and `aNodeThatIsMendedKeepsItsPlace…`.
- **Cost.** A repair may still end in a returning node's first 2 s. A node that keeps dying after longer lives is repaired only between them, which can take several.
