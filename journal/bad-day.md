# A bad day, in the benchmark

## The problem

The peak passes when nothing happens, but a deployment, a restart or a bad link costs seconds of pages. `bench` could not play most of those, so their figures came from
scripts on five cores. `workloads/bad-day.toml` now plays them in turn at the peak, and each fault says how many bad seconds it may cost.

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How are packets lost? | By the kernel, through `nft`, on the victim's own ports. It needs root | In the node: the harm is TCP's backing off, and a model of that would have to be trusted. By the process's group id: the nodes would need ids of their own |
| How is one group made late? | Each receiver holds back what that group's replicas send outside it | By delaying links: the 12 groups share the same seven nodes, so all would be late to the readers, and none to the others |
| How is a zone lost? | Its nodes are frozen, and later killed and restarted | By killing them: closed connections tell the others at once, which a loss of power does not. A frozen node's kernel still acknowledges packets, which a dead one would not |
| Whose is a bad second? | The fault's that began last | Only the seconds until the victims are ready: the harm of cold code comes after that |

## The first figures

One run at `78191efe`, before any work on these faults, on 28 otherwise idle cores of a Xeon. It checked 24.5 million pages, and none was wrong.

```sh
./stillframe bench workloads/bad-day.toml --groups 12 --replicas 7 --readers 2 --readers-apart --tls --scale 0.1 --rate 60000
```

| Fault | Bad seconds | Target | What was seen |
|---|--:|--:|---|
| A deployment and its rollback | 7 | 0 | Calls failed only after the deployment |
| A rolling restart | 3 | 0 | Calls failed only around the readers' turns, most when the first was ready and the second stopped |
| The leader loses a fifth of its packets | 19 | 2 | Updates first resumed after 3.9 s |
| `auth`'s group is 900 ms late | 21 | 2 | Almost no page was served |
| A zone is lost | 11 | 2 | Calls failed at the loss, and again about 15 to 25 s after its nodes restarted, when they were becoming ready |
| A freeze of 300 ms; a killed leader; a killed reader | 0; 0; 0 | 2 each | |

The calm peak was run once on that commit and once on 0.5.0, in turn, on the same cores. One pair cannot show a difference this small.

| | µs a page | Voters' cores | Readers' cores | Pages' p99, ms | Logins' median, ms |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 176 | 5.0 | 6.1 | 4.1 | 8.8 |
| `78191efe` | 183 | 5.5 | 6.0 | 4.0 | 8.8 |

The voters' tenth more was not traced. The witnesses' rows are the first suspect.

## After the first round of work

One run of the same command at `8d180057`, on 28 cores of a Xeon, **failed**. It checked 26.1 million pages, and none was wrong.

| Fault | Before | Bad seconds | Target | What was seen |
|---|--:|--:|--:|---|
| A deployment and its rollback | 7 | **1** | 0 | |
| A rolling restart | 3 | **1** | 0 | 122 calls got no connection |
| The lossy leader | 19 | **7** | 2 | Updates resumed after 2.4 s, and nodes then "lost touch with the leader" for 8 s |
| The late group | 21 | 0 | 2 | |
| The lost zone | 11 | 1 | 2 | |
| The freeze and the two kills | 0 | 0 | 2 each | |

[What was behind those, and behind faults that overlap](overlapping-faults.md).

## Two causes that are gone

| Trouble | The rule now | Not chosen |
|---|---|---|
| A refused call waited for the client's ration of retries until its deadline, so callers heard after 10 s | With no retry left, the caller gets the refusal | To fail loads and followers so too: one refusal would end the whole job. An update in doubt also waits, since it has no refusal to give |
| Watches took all of a reader's connections, and pages and `/metrics` failed | Streams may take seven eighths of them | To close the oldest stream for a new connection: its client would return at once, and close the next |

One run of each tester's script followed. At three times the readers' capacity, the Java client's median refusal took 7 ms. It got 515 good pages a second, where bare HTTP
with retries got 722. That gap came from the order: the client's flood is first, while the readers' compilers still take up to half of their one core. In four later runs, the client got 281 to 295 in the first flood and 628 to 644
in the fourth, which had no updates. Bare HTTP got 19 to 117 in the second and 576 to 631 in the fifth. No read of the client's needed the general engine on a reader. The TypeScript client has only a unit test. With 4,500 watchers on a reader of 4,096 connections, no page and no probe failed.
Neither change has had a tester of its own.

## Before the release of 0.6.0

These ran on 32 cores of AMD EPYC. Each checked about 26 million pages, and none was wrong. **All four failed.** The last three ran one after another at `8f9fe1c1`.
That commit has the longer wait for fetched rows of `e5bd962c`, which was then taken back, and lacks the last few changes to how reads wait.

| Bad seconds | `2a449030` | First, void | Second | Third | Target |
|---|--:|--:|--:|--:|--:|
| Core-seconds that the host withheld | 65 | 2,272 | 9 | 4 | |
| A deployment and its rollback | 2 | 26 | 0 | 0 | 0 |
| A rolling restart | 1 | 45 | 2 | 1 | 0 |
| The lossy leader | 4 | 3 | 2 | 3 | 2 |
| The late group | 0 | 0 | 0 | 0 | 2 |
| The lost zone | 6 | 4 | 4 | 2 | 2 |
| The freeze; the killed leader; the killed reader | 0; 0; 1 | 0; 0; 1 | 0; 0; 0 | 0; 0; 0 | 2 each |
| Pages that failed or were late after the first fault, % | 0.32 | 2.1 | 0.15 | 0.10 | |

In the two quiet runs:

- **The rolling restart's** bad seconds came as a node handed all its leads to another. Pages were slow, and few failed. The nodes then used 22 to 26 cores, where they use 8 when calm.
- **The lossy leader** was replaced within a second. The nodes again used 22 to 24 cores, and 3,000 to 4,500 pages failed.
- **A lost zone costs two seconds** of calls that were sent to its nodes. The second run had two more, 13 s after they restarted, when one of them was judged slow.
- **The killed reader** was not ready when the run ended, 25 s after its restart.

### The final code

One run at `9d37c252` **failed, and did worse.** It checked 25.6 million pages, and none was wrong. In the table's order, its bad seconds were **2, 1, 14, 0, 9, 1, 0 and 0**. One order took 7.2 s to settle, where 5 s are allowed.

The machine was slower. Its host withheld 487 core-seconds, and a calm page cost 165 µs, against 125 and 130 in the quiet runs. So the rolling restart ran long, and its last reader was ready only at 237 s, although the leader
began to lose packets at 220. From 222 to 230 s, at most 3% of pages were good. Over the whole run, 421,000 calls were `overloaded` and 259,000 `unavailable`. The one example of those that was kept had lost touch with a leader.

The overlap is the likely cause, but the run that lost 12% of its cores had it too, or nearly, and paid 3 bad seconds. **One run cannot rule out that the changes since `8f9fe1c1` made this worse.** The two builds should play the file in turn on one machine.
