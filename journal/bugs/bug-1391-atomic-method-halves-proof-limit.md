# 1391: An atomic method halved the limit of a proof

**Found by** a tester of 0.4.0 (a model), with the script `atomic-method-halves-proof-limit`.

**How it showed.** A read of 6,000 keys got no proof, for covering "more than 10000 keys and ranges".

**Cause.** In a service that `cx.update` can reach, each lookup also seeks the mark of a loan. Those lookups counted against the limit.

**Fix.** Marks and amendments have a count of their own, which allows two for each of the read's keys.

**Test.** `ProofLimitTest`, which failed before the fix and passes with it.

**Cost.** The widest proof may have three times as many ranges. It is still bounded by 8 MiB.
