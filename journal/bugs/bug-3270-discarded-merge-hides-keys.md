# 3270: A discarded merge hid idempotency keys

- **How it showed.** In seed 4401716 at `cee5240e`, a retried `put` ran again in the same group, and overwrote an acknowledged update. No release had this bug, which came with `3ed0f6bd`.
- **Cause.** A leader that had just restarted indexed a state in which an uncertified block had merged small bundles of keys. It counted all certified heights as indexed, though it had never seen their bundles.
  That block was discarded, and the same replica led again. The bundles were back, and the index did not know them.
- **Fix.** A state with uncertified blocks vouches only for the heights that such a merge cannot reach.
- **Test.** `ReceiptsTest.aKeyIsFoundThoughTheOnlyBlock…` and the seed failed without the fix, and pass with it. Nobody else has read the fix, and the last check was not repeated after it.
