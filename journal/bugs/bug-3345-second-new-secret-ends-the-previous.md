# 3345: During a rotation, a second new secret ended the key's other one

- **Found by** a tester of the fixes of keys (a model), in `second-new-secret-ends-the-previous`.
- **How it showed.** During `rotate key`, the newer secret was replaced by hand twice in one file. The older one, which was still in the file, then got 401.
- **Cause.** The end of a secret also ends each other of its name that does not know of it. `HeldKeys.secondEdit` gave that knowledge only to a table's first secret.
- **Fix.** It gives it to both, and still only if the cluster's keys are just those of the file's last text.
- **Test.** `KeyWatcherTest.duringARotationTheOtherSecretOutlivesEachNewOne`, with either secret edited.
- **Cost.** None. The merge and its bytes are unchanged.
