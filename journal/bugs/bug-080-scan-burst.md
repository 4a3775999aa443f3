# Bug 80: a burst of long scans halves what is served (open, as a race)

- **Found by** an earlier tester (a model), and looked into by the fixer of overload (a model).
- **How it showed.** During a fivefold burst, 2,177 of 4,000 reads a second were answered within 300 ms.
- **Cause.** Mostly the script's generator. One thread of Node.js could not offer the burst, opened ever more connections as it fell behind, and counted its
  own lateness against the nodes. At 15,000 a second it ran 1.2 s late, sent 9,933 and found 530 good. On the same nodes a moment before, a generator in
  Java ran 0.1 s late and found 3,705 good.
- **What was done.** `scan-burst` now uses that generator, `OpenLoad.java`. The rates for each core, the limit of 12,000 connections, the 300 ms from when a
  request was due, and the thresholds are as they were. It also keeps to the cores that it is given. The product has not changed.
- **What remains.** With nine nodes on three cores of a busy machine, at a base of 3,000, four first bursts had 1,732, 2,696, 4,811 and 5,640 good reads a
  second, where the script asks for 2,400. About 200 a second were late in each, and all was well within 3 s. The poor run opened the most connections,
  8,162, and a second burst on its nodes had 3,705. So the likely cause is the cost of accepting them, and of compiling the code that refuses. That was not
  profiled, no fix was tried, and the new script has not been run on six cores.
