# Ten times the peak, on shared nodes

## The questions that one machine cannot answer

On a quiet 32-core machine, 12 groups of 7 serve 60,000 pages a second in 10 to 12 cores, over loopback and with a tenth of the data. A quarter of the
tenfold load, with its generators and six readers of all the data, needs more cores and memory than that machine has. And 120 groups on it, while it was busy, only showed
what starved nodes do: 50 terms in three minutes, and a crash on an era with no timekeepers.

1. **A quarter of the size** (30 groups of 7 and 150,000 pages a second, on 90 of the 370 cores): which thread or machine fills first on a real network, and what does the strike cost?
   The smallest cluster for that is one set of seven voters' machines, six readers and eight generators.
2. **The brief's own peak on separate machines**, with `faults.toml`, `readers.toml` and `surge.toml`. It also gives the CPU for a page that 120 groups are compared with. It needs no more machines.
3. **The whole size**, once a quarter passes: does anything grow with the number of groups?
   A quarter held its load with 21 nodes, so the whole run has four times its machines: 28 for voters and 25 for readers, which is 368 cores, and 32 generators. Only that size has 15,000
   logins a second in one shard, 60,000 updates a second in every reader, and hubs.
