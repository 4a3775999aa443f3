# Bug 141: among colliding hash keys, `equals` is called in a random order

The manual admitted that nodes differ near a budget. The tester of the unscripted remainders (a model) showed more. It is not fixed.

## How it showed

A `HashSet` had 40 keys with one hash, whose `equals` counted its calls. A read returned 949 to 1,040 on one state. Its proofs failed, and the same
code was refused as an update. With a costly `equals`, one argument was answered 3 times and `over_budget` 21 times. `equals-count-differs` shows both.

## Cause

The JDK keeps colliding keys in a tree, and orders those that cannot be compared by `System.identityHashCode`.

## The attempt

With `-XX:hashCode=2`, every identity hash is the same, and the script passed on real processes. But 100,000 entries of an `IdentityHashMap` then took
15,076 ms and not 49, and an update needs such maps. A verifier in a user's JVM would lack the flag, too. So it was dropped.
A hash map with no trees would have to replace every view of `LinkedHashMap`, and was not built.
