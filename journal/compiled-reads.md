# Compiled reads

## The problem

A page of Quillmarket took 43 µs in one process, against a limit of 4.8. The profile was flat: the general engine makes
an object for each call, starts a run of the meter for each, and finds every type's code through virtual calls. It
needs all that so that a call can wait for rows, which on a reader it nearly never does.

## The rule

Compiled code only ever succeeds. At a missing row, another release, a limit, a log line or any exception but
`Rejected`, it halts the meter, and the general engine runs the read from its start. It has changed no state by then.

- All calls of a read share one run of the meter. The general engine refuses a read when a part passes a limit, and no
  part is larger than the whole, so totals that fit would not have been refused.
- A search of a string asks whether it *could* pay for the worst case. The meter notes the most that was asked, and the
  totals must leave room for it.
- A recursive call pays one step for each 64 bytes of its own argument. It used to pay for its callers' too, so one
  subtree had different prices on different paths.
- After four fallbacks in a row, a lane sends that method's reads straight to the general engine, for up to 63 in 64.

## Options

| Way to specialise | Verdict |
|---|---|
| Generate code into the application's loader, as the prototype did | Opens the sandbox to the platform's classes |
| Write each call's bytecode with ASM | Every rule would be written as bytecode |
| **Load a plain Java class again for each method and table, with its subject as a constant** | Chosen. `MethodTemplate` and `TableTemplate` are ordinary Java. A copy is made at the first call, so loading a jar makes none |

## What it gains

Old and new served the pages of `bench stages` (`peak`, scale 0.2) on one core at the same time, with every page
checked. The machine was shared, and the old engine took 34 to 57 µs. Each row has three rounds, by CPU time.

| Step | Against the old engine |
|---|---|
| Direct calls, keys as words, records decoded inline, no thread-local for the heap's account | 0.81, 0.84, 0.83 |
| Also a context for each method and shard, plans by words, fused reads of numbers, quicker JSON | 0.69, 0.78, 0.77 |
| Lost: the first row with a voter's limits on inlining | 0.93, 0.95, 0.93 |
| Too little: the first row with the parallel collector | 0.79, 0.83, 0.81 |
| Lost: the first row with more inlining, and no compact headers | 0.81, 0.85, 0.82 |

On a quiet machine of 32 cores, `peak.toml` ran at scale 0.1 and 40,000 pages a second, with TLS, on 12 groups of 7 on shared
nodes and two readers apart. The commits just before and after the change ran in turn.

| | Before | After |
|---|---|---|
| The readers' cores | 6.82 (a disturbed run), 5.82, 5.35 | 4.33, 4.36, 4.47 |
| The voters' cores | 3.88, 2.84, 2.95 | 2.61, 2.55, 2.57 |
| Pages' p99, ms | 23.7, 7.2, 7.7 | 7.6, 6.5, 7.2 |

The aim was 0.45, and this misses it. The rest is instructions, spread thin. Stepping through 8 and 10 pages counted
160,000 and 180,000 for each.

| Work | Instructions |
|---|--:|
| A lookup in a hash index, with its checks of frame, generation and bounds | 315 to 350 |
| A call, with the method's own code | 220 to 500 |
| Decoding a small record; a list of about 8 numbers | 200; 740 |
| A scan of 10 rows: the walk, its bounds, decoding | 3,000; 1,500; 3,200 |

By these counts, reuse of subtrees would take off about another quarter. [It took off less](result-reuse.md).

## Other applications, and short strings

The other examples ran over a store in one process, old and new on one core at the same time, on a shared machine. Their first 300
answers were the same in both. Each figure is against the old engine. Earlier rounds, taken just after a JVM's start, were up to 1.6
in the last column and 6.5 in the one before, and are left out.

| Read | Compiled | Also with the two changes that were kept below |
|---|---|---|
| `feed`: a timeline of 30 authors | 0.86, 0.87, 0.86 | 0.86, 0.86, 0.86 |
| `documents`: 100 names, 1 to 12 levels deep | 0.95, 0.96, 0.96 | 0.95, 0.94, 0.98 |
| `probe`: 1 or 3 rows | 0.96, 0.96, 0.96 | 0.94, 0.94, 0.95 |
| `permissions`: a file of 4 KB, through 9 sets | 1.02, 1.02, 1.02 | 1.05, 1.06, 1.06 |
| `permissions`: a list of 300 members | 1.05, 1.01, 1.04 | 0.87, 0.89, 0.88 |

The aim was a third less for each, and none has it. Their time goes in scans (27 to 43% in the timeline, the names and the file), in
string keys and in their own streams, which compiled calls leave as they were.

Five small changes were then timed, each by itself, against compiled reads without it. Two JVMs with the same code differed by 1%.

| Change | Time | Verdict |
|---|---|---|
| Find the end of a key's string in its first three words, with no loop | Members 0.88, 0.87, 0.88; the file 0.99 | Kept |
| Write a key's ASCII with one test for each character | Members 0.94, 0.93, 0.93; the file 1.00 | Kept |
| Decode `true` without a varint | Members 0.99; the file 1.00 | Too little |
| Make short ASCII strings without the JDK's decoder | `peak` 0.99, 0.99, 1.01 | Too little |
| Prefetch with whole words, through the constant segment | `peak` 1.07, 1.08, 1.06 | Lost |

Together, the two that were kept make `peak` at scale 0.05 take 0.98, 0.98 and 0.98 of its time without them.

## What failed

- A read that fell back kept its room counted, so the general engine refused the same read. `LentRowsTest` showed it.
- Its lookups counted twice towards the tables that a reader holds whole. `FeedTest` showed it.
- That test of `FeedTest` had only passed by luck. One lookup in 61 was counted, so a single sample outweighed many seconds of a
  quiet table's reads, and a reader short of room dropped a table and copied it again. With 0 to 19 more reads at its start, the test
  failed 13 times in 20, with compiled code and without. A table's first 61 lookups in each period are now counted one by one, and
  it failed in none of the 20.
