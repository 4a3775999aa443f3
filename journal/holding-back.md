# Clients hold back reads

## The problem

P11 asks a full reader to refuse the excess and serve the rest. When a page cost 165 µs and a refusal 15, that was nearly free. Compiled pages changed it: a refusal
still takes a receive, a send and TLS, which are now about a third of a page. So at twice its rate a lane has time for under half of that rate.

A profile of one lane at 12,000 pages a second showed it. It served 2,555, and spent 19% of its time on reads, 34% receiving and 45% sending.

## Options

| Option | |
|---|---|
| Cheaper refusals | About half of a refusal is the kernel's, and much of the rest is TLS |
| Give reads a fixed share of the lane | The excess then waits unread in the sockets, so every page is late |
| Delay the refusals | A client with calls of its own opens more connections, and a handshake costs more than a page |
| Clients refuse the excess themselves (**kept**) | It does nothing for other HTTP clients, or behind a gateway |

## The rule

For each reader, a client remembers over about 250 ms how many new reads it had, and how many of them were refused with the reason `read_queue` or held back. It sends 1.25 times
what the reader took, plus ten. A read that is held back is treated like any `overloaded` one, so it is retried at the client's pace, on the next reader.

- **Only `read_queue` counts.** The other reasons belong to one method or one group, and must not cost other calls (P8). Reads that wait behind a stalled call are
  now refused as `long_calls` for that reason.
- **Only readers count.** A voter passes on the readers' refusals, and may still serve the reads that stay in its group.
- **It ends 100 ms after the last refusal.** Our first version only let the share grow back, from a floor of a quarter. The Java client then held back a third of its reads for a second after a
  real reader had warmed up and had room for all.

The generator of load uses the Java client's own class, and counts what it holds back as failed.

## Measured

One reader of one lane with TLS, at 5,000 pages a second, then 15,000 for 10 s, then 5,000 again, with a tenth as many updates. Other programs took about half of the lane's core, so
it was overloaded throughout. One run each, of the first version, with every page checked.

| | Pages served a second: before | At 15,000 | After | Updates' median at 15,000 |
|---|--:|--:|--:|--:|
| Every read is sent | 4,157 | 915 | 3,323 | 264 ms |
| Held back | 2,873 | 1,317 | 4,349 | 96 ms |
| Held back, at 4,000 and 12,000, with no profiler | 3,105 | 2,313 | 3,147 | 80 ms |
