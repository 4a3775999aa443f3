# 1353: An erasure missed a timer of a subtype that the jar lacked

**Found by:** a tester of the fix of 1343 (a model), with the script `erasure-misses-timers-new-subtype`.

**How it showed:** A timer of the subtype `Welcome(User)` waited through a rollback with `--erase User.passport`, and
later ran with the passport.

**Cause:** Both jars had the handler, so the erasure was made from the erasing jar's type alone, which has no such
subtype.

**Fix:** The parts of a message that only other versions' types have count as data without code, and the rule of 1350
refuses the erasure.

**Test:** `ErasedLeftoversTest.orWhileATimerHasItInASubtypeThatTheJarLacks`, seen to fail without the fix and to pass
with it.

**Cost:** Such a timer must run or be cancelled first, unless the erasing jar has its subtype.
