# 1395: Work on a part of a text paid for all of it

**Found by** a tester of 0.4.0 (a model), with the script `part-of-text-pays-for-all`.

**How it showed.** One walk through 30 KB with `append(text, from, to)`, `new String(chars, at, count)` or `regionMatches` was `over_budget`. So was `BigInteger.ONE.testBit(200000)`.

**Cause.** Those calls paid for their whole operands, and bit operations paid as multiplications do.

**Fix.** `Repricing` now has them, and also `getChars`, and `Arrays.fill` and `sort` of a range. Static initializers keep the older prices.

**Test.** `RepricingTest.littleWorkCostsLittle` has twelve new cases, which failed before the fix and pass with it. `muchWorkIsStillStopped` has their opposites.

**Cost.** None.
