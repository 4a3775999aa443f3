# The collapse at the peak: who stands in for the readers

## The problem

On one machine of 32 cores, 12 groups of 7 with a node for each replica passed `peak.toml` at 40,000 pages a second and served almost nothing at 60,000.

    ./stillframe bench workloads/peak.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --scale 0.1 --warmup 60 --seconds 20 --rate 60000

Three things pointed to the loop. It began at 13,000 pages a second, ten seconds into the warm-up. During it the voters used 23 cores and the readers 2 to 3, where a
healthy run has 8 and 10. And some runs came out of it by themselves after 70 to 80 s, which is about what 84 JVMs need to compile one more path each.

## The loop

New voters are slow, so a few pages miss their deadlines, and clients avoid both readers for a moment. They then spread their calls over *all* other nodes. Each of 84
voters shakes hands with every client thread, and runs and compiles TLS, HTTP and the read path for the first time. That takes the readers' cores, so the readers stay avoided.
The fallback cost more than what it replaced, and had no budget.

## Options

Three runs each, on a quiet machine. The first two rows ran in turn, and so did the last two.

| Option | Pages a second, 14 to 19 s into the warm-up | Outcome of the measured 20 s |
|---|---|---|
| 0.3.0 | 0, 0, 0 | 6, 591 and 806 thousand of 1,259 thousand pages. All fail |
| This release before the change (`053ec625`) | 0, 1, 0 | 92, 1,215 and 202 thousand. All fail |
| **Three stand-ins, doubling every 5 s** (`85d43b0a` with this change) | 10,842, 12,304, 21,463 | All pages, in 17.1 to 18.7 cores. Two pass. In one, 98.87% of pages after a write took under 30 ms, and 99% must |
| Seven shared nodes, with the old clients (`85d43b0a`) | 33,700 each, which is all | All pass, in 10.3 to 12.3 cores |

Never leaving the readers was not tried, since readers that are cut off from the voters still answer, with refusals. A fixed number of stand-ins would waste the other voters when the
readers are really gone.

The rule is in both clients and in the generator of load.

## A second way in

A run on separate machines reached the voters by another route. Its generators opened 10,900 connections to each reader, which allowed 9,901, half of its descriptors, and so closed others. Each call
lost with one made the generator shun that reader for up to 3.2 s, though it was answering thousands of others. The clients take a node back at its next answer, so now the generator does too. It also stays with
shunned readers while they give results. A node now leaves files and links only a quarter of a large allowance, and `bench` gives its own readers the heap for the connections that it opens.

## What is left

With 84 new JVMs on 32 cores, the first 45 to 60 s still refuse pages and serve others late, since the voters' own compiling fills the machine. Clients of 0.3.0, and a load balancer
that falls back to every voter at once, can still cause the loop where that many nodes share a machine.
