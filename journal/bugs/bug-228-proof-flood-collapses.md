# Bug 228: a flood of wide proofs collapsed

- **Found by** the tester of the clients (a model).
- **How it showed.** One caller got 20 proofs of 3,000 keys a second, and 100 callers got 0.2. Updates at that node took seconds.
- **Cause.** A node admitted 256 proofs however wide, far more than a deadline allows. It asked each again of the next replica within 40 ms, and the
  replicas built rows for proofs that had ended.
- **Fix.** A node has at most 20,480 keys and ranges under way in proofs of over 80, and refuses the rest at once. It waits for that work before it
  asks another replica. A replica that has as many waiting gives only its signature.
- **Test.** `WideProofsTest`, which failed without the fix. `proof-flood-collapses` passes, with 32 proofs a second for 100 callers.
- **Cost.** A burst of wide proofs is `overloaded` sooner. A wide proof turns from a dead replica up to 0.3 s later.
