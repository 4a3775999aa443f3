# What a page costs a reader

## The problem

At the peak the two readers took 4.7 cores, or 75 µs a page, and the aim was 52. **That was missed: they take 0.90 to 0.93 of what they did.**

This is the account at `8d180057`, from async-profiler on both readers of the peak at scale 0.1, with 12 groups of 7 and TLS, on a Xeon.

| Work | % of a reader |
|---|--:|
| Calls, metering, checks and the application | 20.0 |
| Finding and decoding rows | 10.3 |
| Finding, checking, decoding and keeping results | 7.2 |
| Working out plans; waiting for what they name | 6.2; 4.8 |
| JSON out | 8.0 |
| Tokens, frames, JSON in, statistics, and updates on the lanes | 11.1 |
| The kernel, TLS and HTTP: in; out | 10.5; 10.9 |
| The node's thread, of which a fifth applies the feed | 8.1 |
| Compilers and the collector | 2.8 |

Huge pages held nine tenths of the memory. Two costs lie across those rows.

- **One ring held all kept results.** Clients' answers of 6 KB went round it in seconds, and took the short results of `discount` and `match` with them. Running those again
  was 4% of a reader.
- **A lane that has slept is cold.** The first page after a sleep took 82 µs in the engine, the second 58, the next two 50, and those from the 32nd on about 40. That is 165 µs for each
  batch on each lane. A lane also went without gathering for a tenth of its time, to see whether its callers minded.

## What changed

| Change | By itself |
|---|---|
| Answers and called methods' results have a ring each | 0.2 to 0.3 results are kept for a page, where 0.8 to 0.9 were. Runs of `discount` and `match` have all but left the profile |
| A lane whose trials all agree makes them a quarter as often | Not timed alone |
| A table's handle holds its hash index's address and frames, and a sampled lookup stays on the quick path | About even in instructions: 20 more in the search, and 30 to 40 fewer around it. It follows fewer pointers, which was not timed alone |
| Slow paths stay out of line, and a few small methods are always inlined | With the other rows, the machine code that 18 pages run fell from 309 KB to 253, and a page's machine calls from 850 to 725 |
| A kept result is packed without tags | 366 instructions to decode a discount, from 704. In a real reader's profile, 1.6% in place of 2.2 |
| A number below a million is written with no jump on its length | 1,170 instructions for a listing's fields, from 1,280 |
| Lanes that race make one copy of a method's code | Not timed alone |

An old and a new reader served one load side by side, for 11 s of each run. The figure is all of a reader's CPU for a read, in µs. Every page was checked, and none was wrong.

| Workload and machine | The new reader has | Old | New | New over old |
|---|---|--:|--:|--:|
| `peak`, a quiet EPYC | The first four changes | 73.5 | 67.6 | 0.92 |
| `peak`, a crowded Xeon | The first four | 76.7 | 69.4 | 0.90 |
| The same | All | 76.9 | 71.4 | 0.93 |
| `flat`, a crowded Xeon | All | 82.2 | 67.9 | 0.83 |

So the last three changes have shown no gain in a whole reader. The figure for `flat` flatters, since the new reader got twice as many of its pages, and so fuller batches. The first run missed its rule for the
worst second, with a p99 of 30 ms over both readers. Three other runs on that machine, with two new readers, had 11.5 to 11.6.

`feed` and the tracker ran on two crowded cores, with one group and a steady trickle of updates. Their figure is the lanes' CPU for a read, in the last four periods of 25 s.

| | New over old | A lone read, old and new, µs |
|---|---|---|
| `feed`, timelines | 0.96, 0.97, 0.96, 0.97 | 167, 175 |
| The tracker: boards, issues and searches | 0.99, 0.99, 0.96, 0.99 | 193, 203 |

So the tracker's gain is within the noise. Its answers are short, and nearly all are found.

## What lost

Each was one run side by side. The first four were on a quiet EPYC. The second reader was 1 to 2 µs cheaper there in its collector and its node's thread whatever it ran, so these are the lanes' µs.

| Tried | Without; with | Verdict |
|---|---|---|
| Trusted final fields, and more inlining | 59.3; 59.0 | Nothing, and 45 s of compiling in place of 35 |
| Lanes that may be 92% busy before another is used | 62.7; 60.9 | It still used three |
| Gathering for 6 ms, with turns of 1 ms | 55.2; 53.7 | 3% does not pay for a slower page and a slower update |
| Longer prefetching for allocation, loops without safepoints, and AVX2 | 65.3; 67.6 | A disturbed run, with no sign of a gain |
| The parallel collector | 41; 41 in the engine | Nothing |
| 448 MiB for kept results, in place of 96 | 40.3 calls of a page reused; 41.6 | About 1% of the CPU, for 350 MiB |
| Plans worked out in several small loops (`289a7e92f`) | 19,800 instructions a page; 19,900 | To start a loop costs the JIT 45 instructions, and a list has about seven calls |

## What stands in the way

**No code is generated from the calls that a method is seen to make.** By the instructions that were counted, a plan in straight lines would save about 3,800 of a page's 130,000, and calls
inlined into their callers about 6,000. That is 4% of a reader if time follows instructions, and the flags above suggest that it follows them loosely. Each deployment, resharding and
new lesson would also bring more to compile.

**No field is decoded lazily.** Decoding and printing an item and a discount are a third of a listing's instructions, but a row must still be turned into JSON, so about 5% of a reader could go.
The sandbox would have to rewrite every record, and every codec would have to know.

Outside the engine, no method of Java has more than 1%. What could still be large:

- **Two lanes in place of three** would save about 3%, once a reader's lanes need under 1.6 cores. They need 1.7.
- **Updates wake a reader.** Of a reader's 4,700 wake-ups a second, about 750 are for pages. To gather updates for 1 ms would save about 3%, and cost a login half a millisecond.
- **An answer is copied into an array of its own,** which is 6 of the 20 KB that a page allocates, and about 2% of the time.

All of these are estimates, and together they would leave a reader near 56 µs.
