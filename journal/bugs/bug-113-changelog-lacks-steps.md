# Bug 113: the changelog lacked three steps from 0.1.0

- **Found by** an earlier tester (a model), on 0.2.0.
- **How it showed.** The verifier of 0.1.0 refused newer proofs, a test that set a retired limit threw, and a program that used `Verified.call()` no
  longer compiled. The changelog named none of these.
- **Cause.** The steps were left out.
- **Fix.** "To upgrade from 0.1.0" has all three.
- **Test.** `upgrade-testkit-limit`, `upgrade-verifier-call` and `upgrade-old-verifier` pass. The last asked for a proof with no key, which bug 37's fix
  refuses, so its replacement sends the admin key. It also has today's verifier check a proof from each side of the upgrade. It failed with the step
  taken out of the changelog. There is no test in the build, since the fix is only text.
- **Cost.** None.
