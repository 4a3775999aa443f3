# Bug 139: a long update holds its group

Admitted by the manual, and listed by an earlier reader of it (a model). No code was changed.

## What was run

`long-updates-hold-their-group` sends updates that hang in the JDK for 20 s on end, each with a new argument, beside small updates to two groups.

| Limit on steps | Long updates | Small ones in that group | In the other group |
|---|--:|---|---|
| Raised a hundredfold | 11 | None of 12 failed, and the slowest took 2.5 s | None of 115 failed, and the slowest took 0.6 s |
| The default (`CONTROL=1`) | 961 | None of 224 failed, and the slowest took 0.2 s | None of 221 failed, and the slowest took 0.2 s |

No acknowledged update was lost. A group runs its updates one after another, so its own wait. The other group was held for about
`hold_ms`, which is how P3 is kept, and what P8 allows.

## Not tried

Enough such calls to restart a majority, and the late replies of a cold node.
