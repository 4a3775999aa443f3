# Why a value of 2 MB costs more than ten of 200 KB

## The cause

By async-profiler, a get of 2 MB allocated 33 MB on two nodes, and a put 130 MB on four.

| Of a get's 33 MB | MB |
|---|--:|
| `Codec.admit` encodes the result only to measure it, since three bytes a character would pass `value_bytes`. `encode` copies the body again at each level | 14 |
| The JSON, in a buffer that doubled | 9 |
| The row's way over a link, and its decoding | 10 |

A get of 200 KB never pays the first. The copies are cheap while the collector recycles pages, and dear while the heap
grows, since each page is then touched for the first time. One node's gets came in spells of about 20 ms and of about 45. On a heap of 1 GiB
with `-XX:+AlwaysPreTouch` nearly all took 12 to 20, and 80 of them caused 1,800 page faults where they had caused 106,000.

## Figures

`stillframe bench calls` on a new cluster of 6 groups of 3, in turns, on six cores of a machine with a load average near 28.
Each cell has the p50 of three runs, in ms.

| | Get of 200 KB | Get of 2 MB | Put of 2 MB |
|---|---|---|---|
| `560d2b8` | 1.2, 1.7, 1.4 | 40, 47, 188 | 123, 111, 60 |
| `f0c78e4` | 1.8, 1.5, 1.8 | 36, 46, 189 | 121, 128, 570 |
| Bodies and JSON gathered in pieces, and slack in `Encoder` (**kept**) | 2.0, 1.8, 1.3 | 150, 49, 48 | 363, 101, 93 |
| That, and a change to the codecs (**kept**) | 2.5, 1.8, 2.3 | 15, 13, 13 | 62, 56, 68 |

The first change allocates less, but these runs cannot show that it is faster. The second weighs a long string exactly,
writes ASCII in one copy, and moves a body in place to make room for its length.

## Wrong guesses

- **Something after `560d2b8` doubled the cost.** That commit has the same spells. The benchmark times 20 gets and 10 puts, so
  its median says which spell they fell in.
- **`-XX:-ZProactive` lets the heap grow.** With the rule on, the spells and the page faults were the same.
- **Netty's unpooled buffers, a move of the call, or the client.** A get of one row does not move, sending the reply took
  0.8 of the node's 29 ms, and another client saw the same times.
