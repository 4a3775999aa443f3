# What the first fixes for 0.7.0 cost the peak

**The question.** Lanes now check their owner, buffers are counted, a reader's leaves have checksums, and channels' rows are paged. Did that slow the main job?

**The method.** `6526b4db` and `10c36647` played the peak in turn, three times each, on 32 cores of AMD EPYC that ran nothing else:

    ./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --rate 60000 --scale 0.1 --warmup 50 --seconds 15

| Code | µs of CPU a page, in turn | Median |
|---|---|--:|
| 0.6.0 | 142.0, 129.8, 118.3 | 129.8 |
| With the fixes | 125.8, 118.5, 119.4 | 119.4 |

All six runs passed, and no page was wrong. **No cost shows,** and no gain either: the host grew quieter from run to run, and the last pair differs by 1%.

An earlier series, with `76c59f8e`, said nothing. Its host kept the machine's cores waiting for 320 to 1,860 s in each run, against 1 to 42 s above. Two of 0.6.0's three runs failed there,
and all three of the new code's. No page was wrong in those either.
