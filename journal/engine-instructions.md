# Fewer instructions for a page

## The problem

The engine was 62% of a reader's CPU, and its profile was flat. The aim was half of 0.5.0's time. **It was missed: a page takes about 0.7 of it.**

The machine has no hardware counters, and two JVMs with the same code differ by 3% in time. So a small `ptrace` program stepped through the same 20 pages of
`bench stages` (`peak`, scale 0.1) in a warm JVM, and a JVMTI agent named the method of each instruction. A page took **196,000 instructions, at about two
a cycle**. Time then fell as the count did, so the engine is bound by instructions, and waits for memory for only a fifth of its time, even with the full data.

## What changed

| Work | 0.5.0 | Now | By what |
|---|--:|--:|---|
| Decoding rows and kept results | 42,900 | 23,700 | One generated method for each nest of records, with its position in a register. Lists of ints stay unboxed until their items are needed |
| JSON out | 39,700 | 23,800 | One generated method for each nest, which stores punctuation as constant words. A reader copies from a string's own array |
| Calls, metering and the application | 33,500 | 32,000 | No volatile read in each small method, no jump on the sign of a shard's hash, and fewer tests between a call and its code |
| Plans | 23,600 | 18,700 | Clues are read as unboxed numbers, and worked out a column at a time |
| Reuse | 19,500 | 12,000 | Short keys are compared as words. Windows are checked once for each frame. Encoders are generated |
| Lookups and scans | 14,300 | 9,000 | One check of bounds for each cache line, and one multiplication for a hash |
| Checks between services | 5,000 | 3,300 | A record's field that plainly passes is not entered |
| JSON in | 3,900 | 1,200 | A plain object needs no parser |
| Setting a read up, copies, and native code | 13,300 | 11,800 | |
| **All** | **195,800** | **135,700** | |

Methods are counted by the compiled unit that they were inlined into, so the rows' borders are rough. Each step was also timed, with old and new taking turns of one
frame's pages on one core of a crowded machine. Each cell has the three periods of one run.

| Step | Against | Time |
|---|---|---|
| Flat readers and printers | 0.5.0 | 0.94, 0.96, 0.94 |
| Also plans, lookups, reuse and the meter | 0.5.0 | 0.87, 0.81, 0.85 |
| Also strings, digits, plain arguments, and answers kept at second sight | 0.5.0 | 0.83, 0.74, 0.72 |
| Unboxed lists, and one load for a small field | The step before | 0.98, 0.94, 0.98 |
| One multiplication for a hash, shorter calls, and new `Prices` | The step before | 0.92, 1.03, 0.96 |
| Keys with an open end, at scale 0.5 | The step before | 0.99, 0.97, 0.99 |

All together, against the build that the round began with:

| Workload | Measured | Time |
|---|---|---|
| `peak`, scale 0.1 | In turns | 0.79, 0.72, 0.69 |
| `peak`, scale 1, before the last steps | In turns | 0.69, 0.67, 0.66 |
| `flat`, scale 0.1 | In turns | 0.66, 0.67, 0.70 |
| Quillmarket, uniform pages | Real readers | 0.72, 0.73, 0.78 |
| `feed`, timelines while posts are published | Real readers | 0.67, 0.69 |
| The tracker | Real readers | 0.88, 0.89 |

Real readers ran side by side in a closed loop, and their figure is the profile's CPU in `Lane.turn` for each call. A cold reader is no slower: its lanes spent 7.5 s on
the first 54,000 pages, where they spent 8.6, and its compilers 15.9 s, where they spent 15.7.

Two small changes were not timed alone. A token's signature is remembered, and each lane keeps its own counts. Each cost was 1 to 2% of a real reader's engine.

## Decisions

**Flat readers stand beside the general ones.** A flat reader first finds every field, with no effects, and gives anything unusual to the general codec. Only then
does it run constructors, in the same order. It counts the same heap in other steps, and only if padding follows the value, so an update's outcome could
depend on it. Updates therefore keep the general readers. Flat printers have no such trouble, and replaced the old ones.

**An answer is kept at its second sight.** Seven in ten of the peak's pages are a signed-in user's, and never come again. Keeping every answer did not repay, so
0.5.0 kept none, and ran the popular anonymous pages too. Now a table of one byte for each recent call picks out those that come again. The key is the argument's
own text, which needs no encoding. With that, 42 of a page's 89 calls are reused, where 38 were. An answer that is cheap to keep is still kept at first sight, because waiting cost each
of the tracker's searches another run. **No gain in time has been shown for Quillmarket.** With the final code, `peak` at scale 0.1 took 1.05, 1.01 and 1.05 of the time
that it took with no answers reused, which is near the noise between two JVMs. The prices of JSON in `Prices` may be too hopeful for whole pages. Measure that next.

**A long key has its own price.** The first new `Prices` made the tracker's index rows look too cheap to keep. Until that and the rule above were mended, the tracker
gained nothing (0.97 to 1.03).

**A kept result's key may have an open end.** A listing's discount is kept by seller and tier. Lessons never see the row that has the tier, because that call is a
repeat. So a plan took whichever clue matched by chance, and had no guess at all if none matched half the time. At scale 1, those misses were 4.6% of a page. A plan
now leaves the last part out, and the list's first call supplies it.

**A reader opens `java.lang`.** No public method gives a string's bytes without a copy, or says whether it is Latin-1. Other nodes still copy.

**Other applications had costs of their own.** The tracker made a `Cipher` for each cursor, looked enums' names up as strings, and sought an index page's rows one at a
time. Both it and `feed` made three objects to print an instant.

## What failed

| Tried | Result |
|---|---|
| No loop predicates, range check elimination or strip mining, and less prefetching for allocation | 1.02, 1.03, 1.05 |
| A young generation of 8 MiB, to keep allocation in the cache | 1.02, 1.03, 1.05 |
| Trusting final fields | 0.97, 0.98, 0.97, and 1.5% fewer instructions. Too little for an experimental flag |
| The parallel collector | 0.96, 0.94, 1.00. Its full collections would pause a reader |
| Printing 32 fields in one method | The JIT stopped inlining, and made a call for each word. The limit is 16 |
| Writing every number without a jump | 63 instructions for each. Small ones come from a table, in about 12 |
| Thinning a method's sample after 260,000 calls | It delayed the keeping of a method with many arguments, which `PayoffTest` showed. It now waits for a million |

## What stands in the way

Each of the engine's steps is now short in Java, and still long in instructions. A call of a method that reads one small row takes about 900: 170 to ask, 160 in the
method and its meter, 190 to find the row, 250 to pay for it and decode it, and 130 to plan it. A quarter or so of those are the optimising compiler's spills, tests of
bounds and loads of constants, which no flag above removed. A listing is six calls, four rows, one kept result and 700 bytes of JSON, or about 12,000.

Code generated from the calls that a method is seen to make was **not built**. By these counts, it could remove a plan's interpretation (about 10,000 a page), the
checks of each call (2,500) and those of sizes (3,300). That is 12%, which would give a little over 0.6, and each lane's plans would need compiling again whenever they were learnt
again. Half needs the application's objects not to be built at all: decoding and printing are 47,500 of what is left, and most of those fields only pass through.
That would take records whose fields are decoded at their first use, which the sandbox would have to write into the application's classes.

[The next entry](readers-cost.md) accounts for the whole of a reader, and estimates both again.
