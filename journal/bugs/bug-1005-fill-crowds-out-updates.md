# Bug 1005: a fill of an index gets clients' updates refused

A step of a [fill](../indexes.md) writes 512 entries, and each may change a page of its own. With a million rows of 200 bytes on a heap of 128 MiB, the checkpoints fell behind, and the leader refused all
updates alike as `overloaded`. Four clients lost 9 to 42% of their updates in each sample of 5 s, from the fill's second sample to its end. The machine was shared.

**The rule.** A fill takes no step while unwritten pages take a third of the cache. A checkpoint is wanted from a fifth, so the wait ends, and clients are refused only from two thirds.
A fixed rest between steps was not tried, since the right rest depends on the disk.

**Test.** In `p11-overload/index-fill-yields-the-disk`, 61 of 520 updates were refused during a fill of 75 s, and now none of 600 during one of 61 s. Each is one run on busy cores.
