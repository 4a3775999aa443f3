# 3553: the simulator's operator ignored a drop's advice

**Found by** the simulator, in seed 4401658 at `cee5240e`. It was a part of bug 3271, and is a bug of the simulator.

**How it showed.** The last deployment of `wallets` was refused for 30 s, because a table was half deleted.

**Cause.** A fault had left another application, `probe`, half deployed. `drop` rightly answered "the groups run different versions: deploy again first". The operator deployed only `wallets` again, which had to wait for the drop.
That refusal does not name the application, though `status` does.

**Fix.** The operator deploys `probe` again when a drop says so. No limit changed.

**Test.** Only the seed.
