# 3810: A surge found a quiet cluster's readers cold

**Found by** a tester of speed (a model), with `surge.toml` at a base of 60,000. Nine seconds missed their rule as pages rose a hundredfold, where P11 allows three.

**Cause.** A light load compiles little of a reader's code, and none of that for HTTP/2, gathering, refusals or late feeds. The surge ran code that counts its branches, and discarded most of what had been compiled.

**Fix.** A reader in steady, light use rehearses its own sample as a crowd, on lanes that no client reaches. [The entry on surges](../surge.md) has the options and the runs.

**Test.** `QuietRehearsalTest` holds when it rehearses, and that clients cannot tell. Only the benchmark shows the gain, and only it plays such a rehearsal through sockets.

**Cost.** About a minute of CPU on each reader, once for each start or deployment, and only while a third of its cores are idle. Two more threads stay, asleep.
