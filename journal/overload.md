# Overload: refusing in time

Offers to other nodes have been replaced by [lanes that refuse on arrival](lanes.md).

## The problem

At twice the highest rate, the excess should be refused at once. On one machine, 6 groups of 3 that were offered 50,000 pages
a second served 43,600, but with a p50 of 1.5 s, and 54,950 requests never got a connection. On 840 machines a sixth of all
reads were passed from node to node, and a page cost more CPU as the load rose.

A saturated node offered every new read to another. When all were saturated, each came back, having cost two nodes and two
queues. Then it waited in a third, of 160 ms, which is sized by the reads let in lately and so overshoots when the load doubles.

## Options

`runaway.toml` fitted into 41 s, on one group of 3 at a base of 10,000, scale 0.05, on 8 cores. Its second phase offers
20,000. Other work shared the machine's disk, and some of those cores.

| Design | Reads passed on | p50 of the served, in the overload's second 5 s | Served then, a second | That phase's rules |
|---|--:|--:|--:|---|
| Offer every read, queue 160 ms (twice) | 190,288 and 212,894 | 160 and 146 ms | 15,316 and 11,312 | Failed in both |
| Offers paid for by answers | 30,066 | 168 ms | 12,956 | Failed |
| The same, and a queue of 80 ms (**kept**, twice) | 80,748 and 9,020 | 78 and 77 ms | 14,223 and 15,207 | Held in the second. The first broke earlier rules, and the rest of its verdict was not kept |

On 6 groups of 3 at a base of 26,000, with the machine to themselves, once each. Both passed the file.

| Design | The overload's first 5 s: served a second, p50, p99 | Its next 5 s: p99 | Refused | Passed on |
|---|---|--:|--:|--:|
| Old | 37,332, 195 ms, 942 ms | 672 ms | 22,369 | 212,610 |
| New (`3f13c2f`) | 41,126, 54 ms, 320 ms | 224 ms | 10,651 | 109,389 |

Offers are a budget, and not a pause after each refusal, because one busy node among idle ones must keep getting help though
a few of its peers say no. They continue while about half are answered, and otherwise fall to one read in 32.

A grid keeps 160 ms, since a read that never queues can take over 80 there. It offers a read to a neighbour first: before,
each refusal moved it on to another replica of that group, three steps away.

## What is left

The budget alone did not shorten the wait. And when other programs took over half of the nodes' cores and the offer was three
times what was left, the p50 of the served was still about 0.9 s, with many missed deadlines. That was not traced.
