# What a restart or a failover costs the other nodes

## The problem

[`bad-day.toml`](bad-day.md) missed by a second or two in every quiet run. The simulator, with 12 groups of 7, lost no page to a lossy leader, a lost zone or a stop. So the protocols' delays were not the cause.

One run of 0.6.0's behaviour played the deployment, the rolling restart, the lossy leader and the lost zone on 24 cores. It recorded each failed or slow call by tenth of a second and by reader, each thread's time from
`schedstat`, and each JVM's discarded code. It checked 21.4 million pages, and none was wrong. A second is bad from 630 pages.

| Second | Pages that failed or were late | Cause |
|---|--:|---|
| The deployment begins | 235 | All nine JVMs load the jar and compile at once, with about 7 cores. Lanes waited for a core twice as long as they ran |
| The second voter stops | 693, and then 528 | Its leads went to [two cold nodes](warm-successors.md). The crowd ended, and the era changed 2 s later |
| The first reader returns | 635 | The other reader heard its feeds through this cold one, and stalled for 30 ms. The generator then sent the cold one everything, and it refused pages with 14 of 16 lanes idle |
| The second reader rehearses | 326 | It took 8 cores from the reader that had the whole load |
| The lossy leader | 2,332, and then 3,759 | The verdict took 0.8 s. The backlog then met two cold leaders, the end of the crowd, and a change of era 0.7 s after their election |
| The zone is lost | 8,188, and then 1,222 | Calls to the frozen reader. The later ones went there when a change of era held up the other reader for 21 ms |
| The zone returns | Up to 860, for six seconds | Three voters and a reader took 13 cores to catch up and rehearse |

## What changed

| The rule now | Why |
|---|---|
| A crowd lingers for 2 s, and leaders announce it anew as if it had ended | It ran out within 625 ms of its leader, and a new one announced it only after a whole window without one. In that gap every follower was eager and reproduced samples, so all seven nodes ran cold code |
| In a crowd, a lost timekeeper is replaced after 2.1 s in place of 1.1 | No read can join groups that are in different eras, and new leaders are slow to enter one |
| A node that starts in a busy cluster runs at `nice` 10 until it takes calls, but for its consensus and its log | Nobody waits for it. All its threads are lowered alike, so on a machine of its own nothing changes. It needs the right to raise them again, and otherwise does nothing |
| A reader that rehearses or settles relays no feeds | The reader that covers for it must not stall with it |
| For 8 s after a rehearsal, half of the lanes stay in use | More lanes come only when all are full, and one lane's queue overflows sooner |
| A node that catches up is [not taken for ill](bugs/bug-2821-restarted-node-is-taken-for-ill.md) | Five of seven restarted voters were |

## The figures

A short day ran on 32 cores of AMD EPYC, with the command of the whole one and 32 s of warm-up: three voters restart in turn, the leader is lossy for 5 s, and a zone is lost for 14 s and returns. Both builds had warm
successors. The new one had all these rules but the lanes'. They ran in turn, and **their pages were not checked.**

| Bad seconds, in three runs | Before | After |
|---|--:|--:|
| Core-seconds that the host withheld | 513, 14, 6 | 181, 16, 4 |
| The three restarts | 0, 0, 0 | 0, 0, 0 |
| The lossy leader | 1, 1, 2 | 0, 0, 1 |
| The zone is lost | 3, 2, 2 | 2, 1, 2 |
| Its voters return | 7, 0, 0 | 0, 0, 0 |
| Its reader returns | 0, 1, 2 | 0, 2, 0 |
| **In all** | **11, 4, 6** | **2, 3, 3** |

These rules were not timed apart. The two seconds at a reader's return came as a lead was lent to a cold node, which held up the other reader.

The lanes' rule was timed by itself, on 12 cores with 12 groups of 3 at 50,000 pages a second. One reader was stopped. In the 3 s after its return, the other was frozen three times for 60 ms, which sends the returning one the whole load.
These pages were not checked either, and the runs were not in strict turn. A third run of the last row ended too soon after the return to count.

| After the return, in each run | Pages that failed or were late | Bad seconds |
|---|--:|--:|
| With no rule | 0; 1,768; 3,399; 2,032 | 0, 2, 2, 2 |
| **Half of the lanes stay in use** | 0; 0 | 0, 0 |
| A queue of 20 ms doubles the lanes at once (`373feac95`) | 360; 0 | 0, 0 |

The last rule would change every overload, and in one run the reader that stayed refused 1,319 pages with it as the other stopped. The lanes that it called in were cold themselves, and waited for cores. So it was removed.

With all of the release's work on speed, two scripts that had failed passed twice each on six cores. `deployment-fails-pages` had no bad second, and `crawling-leader-stops-updates` went without updates for 0.4 and 0.5 s.
Which change did that was not traced. **The whole bad day was not run on this code before this was written.**

## What was tried and lost

| Option | Result |
|---|---|
| A longer time slice for the compilers, so that any waking thread displaces them | In a trial with ten busy threads at `nice` 10 on six cores, four wakers waited 134 to 1,826 ms in all without it, and 23 to 692 with it. The kernel's placement of threads decided more. Not built |
| To replace a lost timekeeper only after 4 s | A second one that fails 3 s after the first then stops updates for 0.2 s, which `TimekeepersTest` forbids |
| A crowd that lingers, and nothing else | New leaders took it for another group's, and announced none. So the gap only came 2 s later |

## What is left

- **The generator shuns a reader that has answered three pages in a row after 20 ms,** and for 100 ms sends that thread's load to the other, even if that has been silent for a second or has just returned. The clients
  never avoid a reader that answers. This is why a lost zone costs a second bad second, with 1,000 to 18,000 pages, and it leaves that fault no margin. The generator was left as it is.
- **The verdict on a lossy leader takes 0.6 to 1.0 s,** where the simulator's takes 0.1 to 0.4. In three faults, four peers had each seen one late trip after 0.3 to 0.5 s. A second counts only when the node is heard again,
  which waits for TCP's timeout. To count a ping that is still out would save about 0.2 s, by those logs, and might demote a node that stalls twice. Not built.
- **A reader's stop and its first seconds can still cost the other a second, where cores are short.** In eleven runs on those 12 cores, the doubled load was met with over 600 refusals in three, and the start of a rehearsal in one.
  A JVM's start has the usual priority, and a lane that once overflows keeps its queue to 20 ms for 2 s. The run on 24 cores lost no page at either stop.
- **The deployment was not changed,** nor timed again at the peak.
- **A voter is ready while it is still compiling.** To wait would give the next leader more time to learn, but the restart of nine nodes takes 131 of the file's 160 s. Of a voter's 10 s, five go to reading its replicas' folders one after another.
