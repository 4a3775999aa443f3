# What the first fixes for 0.7.0 cost the peak

**The question.** Lanes now check their owner, buffers are counted, a reader's leaves have checksums, and channels' rows are paged. Did that slow the main job?

**The method.** `6526b4db` and `76c59f8e` played the peak in turn, three times each, on 32 cores of AMD EPYC that ran nothing else:

    ./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --rate 60000 --scale 0.1 --warmup 50 --seconds 15

| Run | Code | CPU of the whole command, s | Waits for the host's CPU, s | Nodes' cores at the peak | Result |
|--:|---|--:|--:|--:|---|
| 1 | 0.6.0 | 1,719 | 1,857 | | Void, and almost no page was good |
| 2 | New | 1,763 | 711 | 8.60 | 98.6% of the pages after a write were good, where 99% must be |
| 3 | 0.6.0 | 1,622 | 534 | | 98.6% of pages were good |
| 4 | New | 1,642 | 462 | | Void, and 92.7% were good |
| 5 | 0.6.0 | 1,551 | 321 | 7.97 | Passed |
| 6 | New | 1,646 | 485 | 9.25 | 97.5% of the pages after a write were good |

No page was wrong. The medians of CPU differ by 1.5%, inside the old code's range.

**It does not settle the question.** The host withheld much CPU, and the only run that passed had the least of that. The new code passed none, and its nodes took 8 and 16% more cores than in that one run.
The output that was kept lacks the other runs' cores, and the CPU of a page. A regression of about a tenth is neither shown nor ruled out, so this must be repeated on a quiet host.
