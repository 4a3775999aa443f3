# 1390: A warm node missed the deadline of a read with large arguments

**Found by** a tester of 0.4.0 (a model), with the script `warm-reuse-refuses-large-basket`.

**How it showed.** A read gave one basket of 9,000 lines to 9,000 calls. It took 0.046 s at first, and over 5 s once the node had learnt to keep the callee's results.

**Cause.** To seek kept results ahead, `Reuser.withoutResults` encoded each call's argument as a key. It lacked the test of size that the call itself makes.

**Fix.** Both use `writeKeyIfShort`. The search ahead ends at the first argument that is too large.

**Test.** `ReuserTest.noKeyIsMadeOfAnArgumentThatIsTooLargeToHaveAKeptResult` counts allocated bytes. It failed before the fix, and passes with it.

**Cost.** None.
