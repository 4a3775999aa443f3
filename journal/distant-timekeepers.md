# Distant timekeepers (bugs 604 and 741)

## The problem

Two groups whose round trip was over about 220 ms could not be read or backed up together, though 0.3.0 allowed it. An update waits for two rounds, and both had to fit in `hold_ms`.
The group with fewer timekeepers went alone, and returned only after a round of under 219 ms. With a third node, both groups took a slow round for silence, and named eras in turn.

## What was considered

| Option | |
|---|---|
| One round that both finds and stores a stamp | It must store ahead of the clock, which pulls every cluster clock along. Or the stamp lies a round trip in the past, and so does `cx.now()` |
| Longer fixed limits | A group that is really cut off would pause for over a second |
| **Limits that follow the last two rounds** | A distant group's updates take two round trips |
| **And a leader with work draws the timekeepers nearer** | If half of a sample of nodes answers within 15 ms, and most timekeepers do not. Two busy halves would draw them back and forth, so each further draw waits four times as long |

## What it gains

In simulation, with calls every 50 ms:

| Case | Before | After |
|---|--:|--:|
| Two groups, one heard 400 ms late: of 100 updates that read it, those that succeed, on four seeds | 81, 0, 0, 0 | 80, 80, 81, 80 |
| The same, with a reader that has no vote | 11 | 100 |
| Two busy groups with a round trip of 400 ms: pages that fail, of 200 | 158 and 160 | 0 |
| Three with 500 ms | 185 and 183 | 29 |

The updates in the first two rows contend for ids, and 12 of them also fail at 150 ms. `TurnsTest` and `ErasTest` have these cases but the last. On real processes, `final-backup-meets-changes` passes again.
