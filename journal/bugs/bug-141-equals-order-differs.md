# Bug 141: among colliding hash keys, `equals` was called in a random order

The manual admitted that nodes differ near a budget. The tester of the unscripted remainders (a model) showed more.

## How it showed

A `HashSet` had 40 keys with one hash, whose `equals` counted its calls. A read returned 949 to 1,040 on one state. Its proofs failed, and the same
code was refused as an update. With a costly `equals`, one argument was answered 3 times and `over_budget` 21 times. `equals-count-differs` shows both.

## Cause

The JDK keeps colliding keys in a tree, and orders those that cannot be compared by `System.identityHashCode`.

## Options

| Option | Result |
|---|---|
| `-XX:hashCode=2`, which makes every identity hash the same | The script passed. But 100,000 entries of an `IdentityHashMap` took 15,076 ms and not 49, and a verifier in a user's JVM would lack the flag |
| A table of our own, with chains | Not built. It needs trees again for strings and numbers, whose collisions a caller can choose, and its own copy of all that `LinkedHashMap` does |
| The JDK's table holds a stand-in for each key that could run service code, with two lookups for each call | Records took 99 to 168 ns a key, against 75 to 90 |
| **The same, with one lookup where a key has its hash to itself** | Chosen. See below |

## The rule

The JDK never calls service code on a key. Strings, numbers, characters, booleans, enums and UUIDs are held as they are. Any other key is held as a
`HashKey`, which has its hash and its number in the order of insertion. A lookup gathers the stand-ins of one hash, sorts them by number, and calls
`equals` on each in turn. A key's `equals` pays for itself as any method does. Past 8 keys of one hash, the lookup also pays the key's size for each, as it
did before, since a record's generated `equals` is not metered.

Three smaller sources of chance went with it. A list or an entry that holds an enum is hashed by the enum's name. A class with no `hashCode` of its own
is found by identity alone, so its `equals` is not called when two identity hashes happen to meet. A record's `equals` is called even for the same object,
since the platform's caches decide whether two equal records are one. Decoded sets and maps never ran service code on a lookup, and are unchanged.

While a log of 0.1.0 replays, a table holds its keys bare, so the JDK does exactly what it did then.

## Cost

Nanoseconds a key for one `put`, two `get`s and one step of an iteration, with the meter's charges. Each range is of three runs, old and new in turn, on a busy machine.

| Keys | 5 keys, before | After | 1,000 keys, before | After |
|---|---|---|---|---|
| Strings | 58-61 | 57-67 | 56-79 | 54-67 |
| Longs | 59-74 | 53-64 | 50-60 | 52-72 |
| Enums | 71-75 | 55-78 | 13-14 | 11-12 |
| Records of an int and a string | 79-87 | 88-89 | 88-146 | 81-95 |
| Lists of the same | 95-149 | 104-129 | 111-153 | 130-198 |

[Bug 550](bug-550-identity-in-a-key.md) removed a further source of chance, and mended the price of a large crowd.

## What is left

- A key whose `equals` claims to equal a string or a number no longer finds it. That breaks Java's contract for `equals`.
- The JDK replaces a bin's entries when it turns the bin into a tree, which the identity hashes of enums and of keys with no `hashCode` can bring about. A `Map.Entry` that is kept while keys are
  added may therefore stop following its map. Java leaves that undefined too.

## Tests

`CollidingKeysTest` checks the exact calls for 21 ways to get a container, and the replay of 0.1.0. `HashContainersTest` compares every method and view
with `LinkedHashMap` and `LinkedHashSet` on seeded sequences. `equals-count-differs` failed before the fix.
