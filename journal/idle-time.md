# The test kit skips idle time

Advancing a test's cluster by 6 hours took 24 s, since the simulator ran every heartbeat and empty block of nine replicas.

| Option | Why, or why not |
|---|---|
| Slow the heartbeats in tests | The kit would no longer run the product's own timing |
| Set only the wall clocks ahead | Nodes take that for a fault of their clocks, and tokens' frames would not age |
| **Leap: move all clocks on, and run no event** | To the nodes that is a pause of them all, which they must bear anyway. `core` gains only a gauge, `next_expiry_ms` |

Only the last was built. `IdleTime` leaps when no replica's state has changed for a second, every group has a ready leader with no message waiting, and no event lies over 2 s
ahead, as an open call's or a lagging link's does. The first rule covers work in the background without naming its kinds. A leap ends 3 s before the next timer, the next expiry or the end, whichever is first.

Six hours with six hourly timers and one expiry, so eight leaps, took 894 ms in a new JVM, then 490 and 375, and 36 to 285 from the sixth cluster on. In 40 seeds, half of them with a crashed or isolated node, every timer ran 5 to 10 ms after its time.
The machine was shared and busy. `IdleTimeTest -Dseeds=40` runs them.

While a group has no leader or a message waits, time passes at the old price. Skipped time does not age idempotency keys, which count only the time that a group runs. The kit's clients never repeat a key after 10 s.
