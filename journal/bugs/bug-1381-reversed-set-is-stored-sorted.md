# 1381: A reversed set was stored sorted

**Found by** a tester of 0.4.0 (a model), with the script `reversed-set-is-stored-sorted`.

**How it showed.** A `LinkedHashSet`'s `reversed()` was stored, passed and returned in ascending order, with no error.

**Cause.** `SetCodec` sorted every set whose spliterator did not report an order. Several views do not, such as the reverse of an unmodifiable sorted map, and
an unmodifiable wrapper hides what they are.

**Fix.** An application's codecs no longer ask. Every set and map in the sandbox iterates alike on all replicas, so each keeps its order. Only the test kit's
own values, and the replay of a log of 0.1.0, are still sorted.

**Test.** `CopiedSetsTest.aReversedViewKeepsItsOrder`. Four of its five kinds of view failed before the fix, and all pass with it.

**Cost.** None. A set that was stored sorted stays so.
