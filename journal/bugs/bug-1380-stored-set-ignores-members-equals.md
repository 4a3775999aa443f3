# 1380: A stored set or map ignored its members' `equals`

**Found by** a tester of 0.4.0 (a model), with the script `stored-set-ignores-members-equals`.

**How it showed.** A record `Email` had an `equals` that ignores case. Once a map of such keys had been stored or passed, `get` missed a key in another case.
A `HashMap` copied from it did not, so adding 5 to a credit of 100 stored 5.

**Cause.** `FrozenSet` sought a member only by the bytes of its fields. A client could also send a set with two members that are equal.

**Fix.** If a member's type holds a record with a hand-written `equals`, a set that does not find the bytes goes on to a hash table of service code's own kind.
That table is built at the first such miss, on a balance of its own, since runs share sets and must be charged alike. A client's set with equal members is a
`bad_request`. One that is already stored stays readable, and each of its members is found by its own bytes. Refusing such jars would have left those that are deployed wrong.

**Test.** `CopiedSetsTest`, which failed before the fix and passes with it.

**Cost.** In such a set, a miss now pays for one `hashCode`, as in a `HashSet`. Other sets are unchanged. Overwritten values cannot be recovered.
