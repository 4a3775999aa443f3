# 1303: A refused start deleted the only copy of the state

**Found by.** A tester of 0.4.0 (a model).

**How it showed.** A group's only replica was started once without its checkpoint file. It refused to start, but had
deleted all 35 page files.

**Cause.** `StateFiles.open` deleted older checkpoints and unlisted pages, and cut page files short, before the log had
shown whether the checkpoint was the right one. `Recovery` likewise deleted an empty last segment before it refused.

**Fix.** Opening changes nothing. `Checkpoints.deleteSuperseded` comes after the log has been opened, and only if the
replica is not blank. A blank replica keeps its files until it takes a peer's state or saves a checkpoint.

**Test.** `StartTest`, and `LogTest.aRefusedStartKeepsAnEmptySegmentThatASoundCopyWouldLeadTo`. They failed before the
fix, and pass with it.

**Cost.** A blank replica frees the room of stray pages a little later.
