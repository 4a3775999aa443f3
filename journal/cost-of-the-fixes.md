# What the fixes cost a page

`peak.toml` on 6 groups of 3, on one machine of 32 cores, with the command in [the manual](../docs/reference/performance.md). Each row's two releases ran in turn,
three times each. No page was wrong.

| 0.3.0 | Its µs of CPU a page | Those of 0.2.0 | Ratio of the medians |
|---|--:|--:|--:|
| Before the fixes in this folder's `bug-*` files | 213, 255, 246 | 373, 351, 356 | 0.69 |
| At `6a328662` | 281, 238, 276 | 338, 336, 333 | 0.82 |

The two rows are from different days and machines, and the ranges of 0.3.0 overlap. So the fixes may have cost up to a fifth. Nothing was tuned.

[Proofs of format 2](../docs/call/proofs.md) cost more. With 60 callers, small ones fell from about 1,800 a second on 0.2.0 to 390, in one run each on a busy machine.
