# 1362: The first reads after an outage were told the time from before it

- **Found by** a tester of 0.4.0 (a model), in a recorded run.
- **How it showed.** After a pause of 15 s, `fresh` reads called a login of 5 s valid. Watches had the same old time.
- **Cause.** A frame is dated by what was acknowledged, and nothing is during an outage. So the old frame was rightly taken for current, but `cx.now()` is the frame's own time.
- **Fix.** A run notes that it asked for the time. `Choice` then also requires a frame that is recent by the cluster clock, and from after that clock's start or last jump. That one rule covers reads and watches, however their frames were dated, and shortens `fresh_ms` to match. A leader now also takes a jump of its wall clock for a stall, and reads the clocks before its next block. To refuse to date old frames at the leader would have held up reads that never ask for the time.
- **Test.** `TimeAfterOutageTest` was seen to fail without the fix for a pause, a restart and a suspension, and to pass with it.
- **Cost.** Such a read waits for one block after an outage, and is refused while its group can make none. So does a read one of whose calls has moved to another node, since that does not say whether it asked.
