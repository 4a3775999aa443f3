# Keeping service code deterministic and bounded

## The problem

Every replica must compute the same result from an update, and must run out of budget at the same point, whatever its
JVM's flags and whatever it has compiled. Ordinary Java must still pass. A page runs service methods about 200 times,
so the bookkeeping has to be close to free.

## Counting

| Option | Verdict |
|---|---|
| Time, or the JVM's allocation counters | Not built: they differ between replicas |
| A charge in each basic block | Not built: exact, but it adds code to every branch, for each JVM to compile |
| A meter object in a thread local or a parameter | Not built then: a lookup in each method, or new signatures that lambdas cannot have |
| The whole body on entry and on each round of a loop, in static fields | Chosen at first. The fields have since [moved to the thread](#one-program-for-many-threads) |

Each class loader defined its own copy of the `guest` package, so the meter's fields were static and yet belonged to one
application. On a tree of 87 tiny calls the sandbox took 4.7 µs and plain Java 3.4 µs, or about 15 ns a call
(see [waiting-reads.md](waiting-reads.md)). The price is that a branch not taken is paid for too.

The JDK is not instrumented. `allowed.txt` says how each allowed member pays: a fixed price, a price by the sizes of its
operands, or a replacement that pays as it goes. Method references are first turned into lambdas, so `"x"::repeat` needs
no rule of its own.

## Refuse or rewrite

Refusing `HashMap`, `Set.of`, `String.format` and `toLowerCase()` would refuse most Java. Each leaves unspecified just
the part that varies, so a linked map or the root locale is a correct implementation, and the author need not know. We
refuse only what has no honest equivalent, such as a clock. The one rewrite that departs from the language is `==` on
values, which compares contents.

## What was not obvious

These came from reasoning about the JDK's behaviour, not from replicas that diverged.

- **Counts can depend on identity even when results do not.** `HashMap` skips `equals` for the same object, and whether
  two rows are the same object depends on the platform's caches. So a record's generated `equals` and `hashCode` are not
  metered, and the call that uses the record pays for its size in advance.
- **The JDK calls an enum's `values()` once and keeps the answer**, which would make one run dearer than the rest. The
  loader makes that call.
- **Messages vary.** The JIT compiler drops the message of an exception that the JVM throws often, and a failed date
  parse prints a hash map of enums. Handlers are given a copy with a fixed message.
- **A `finally` handler lies inside its own `try` range**, so a guard at its start would catch its own error for ever.
  The guards sit after the end of the method.
- **`peek` cannot meter `IntStream.range`.** A stream that knows its size allocates for all of it first. `filter` hides
  the size.
- **A jar made from a test's class path holds the test.** Only classes that the application can reach are checked and
  loaded. A class that merely encloses one is loaded as an empty shell.

## What it costs

Loading Quillmarket's 92 KB jar in a cold JVM took 1.15 s and 2.1 s of CPU, or 0.8 s and 1.2 s with C1 only (one run
each, on a busy machine). The second load in the same JVM took 0.32 s and 0.14 s. The time is spread evenly over
parsing, checking, rewriting and reflection, so no one fix stood out. Caching rewritten classes on disk might save
half of it on a restart, and was not built.

## One program for many threads

A reader runs pages on all its cores, and a thread that is stuck must be given up without harm to the others. Static
counters allow neither. A copy of the program for each thread would, but each copy would be compiled and loaded anew.

The meter is now a field of `ServiceThread`. A method fetches it once and keeps it in a local. Other threads, such as the
simulator's, fall back on a `ThreadLocal`. These are the best of three JVMs with a node's flags, on a busy machine, in ns:

| Meter | A call inside service code | 5,000 rounds of a loop | A run of an empty method | A method with a list, records and a stream |
|---|--:|--:|--:|--:|
| Static fields (`5b61dd7`) | 1.8 | 4,738 | 9.1 | 271 |
| A field of the thread | 2.7 | 4,750 | 10.2 | 269 |
| A `ThreadLocal` | 5.0 | 4,728 | 18.3 | 343 |

So a call costs a nanosecond more, and ordinary code shows no difference. The flag that abandons a thread is volatile and is
read at every step. We expected that to slow loops, and it does not. In a profile of whole pages `Meter.current` is 0.7%, so
nothing more was tried.

## The audit of prices

Four ways to hang a node within one budget had been reported. Mending those four would have left their relatives, so we went
through `allowed.txt` asking of each line what the JDK does beyond a constant. That gave 106 statements (`prices.txt`).
`PriceAudit` gives each a default budget in a JVM of its own, with 256 MiB of heap, and reports the real time and allocation.

| | Still running after 5 s | Out of memory | 2 to 5 s | Slowest of the rest |
|---|--:|--:|--:|--:|
| Before | 30 | 9 | 6 | 1.6 s |
| After | 0 | 0 | 0 | 1.1 s |

A budget of plain arithmetic takes 12 ms, so a step still varies a hundredfold. Only what we thought of is on the list, which
is why calls have a time limit too.

| Kind | What was done | Set aside |
|---|---|---|
| Moves inside an `ArrayList`, through iterators, sublists and reversed views | Lists are made as a subclass that pays, since all of those end in the list's own methods | Wrapping iterators, which misses the views and slows every loop |
| Colliding hashes, also `List.of(x, y)` and `Map.entry(x, x)` | Maps and sets are subclasses that gather every key of the hash, and pay for each if there are more than 8. They then [compare them in order](bugs/bug-141-equals-order-differs.md) | Metering the JDK's calls of `equals`: it orders a crowded bin by identity hashes, so a hit's count varies. Numbering plain objects: it changes hashes that old logs have stored, and mends one case only |
| `toUpperCase` of `ß`, which copies the result for each one | Done in pieces, so it is linear | |
| `toLowerCase` of `Σ` and `İ` | Priced by the word and by the copy | Our own rule for a final sigma, which would differ from the JDK's in old logs |
| Short lambdas, which were free so that accessors could be | Metered. A stream of 5,000 filters, or an endless iterator, ran no metered code at all | |
| Collectors, `chars()`, `lines()`, stack traces | Pay for each group, entry, element and frame | |

The reported `Iterator.remove` turned out to be one of four doors to the same array copy. The worst surprises were the
plainest: `HashMap.clear()` walks the whole table, `headSet(x).size()` counts, and `retainAll` had the price of `removeAll`.

## What differed between replicas

- **The JIT compiler drops messages.** The launcher now passes `-XX:-OmitStackTraceInFastThrow`, which covers what the JDK throws
  inside itself. `Math`'s exact methods are also replaced, for JVMs that a test starts. One text for every arithmetic fault would
  have needed no flag, but would have changed rows that old logs write.
- **The locale.** The three summary statistics are formatted by the sandbox, and a node sets its default locale to the root, which
  needs no list.
- **NaNs and conflicting date fields** get one form. Both change bytes that the digests of old blocks cover, so those blocks run
  inside `Version1.replay`, where the old forms hold.

## Hashes, normalization and currencies

Applications needed these, and the JDK's answers can depend on its build. SHA-256 and its HMAC are fixed by their standards, so only
the provider is pinned. Currencies' digits come from a table of 232 codes. Normalization never changes for assigned
characters, so a list of Unicode 16's 731 ranges is enough, where ICU would add a large library. The prices are estimates.

Named time zones have [an entry of their own](time-zones.md).
