# Rehearsing a jar before the switch

## The problem

A deployment cost 7 bad seconds at the peak, and 17 and 9 in `deployment-fails-pages` on a crowded machine, where each node has one core.
The JVM's log of compilations, and the stacks of the replica's thread, showed four causes.

| Cause | Size, on one crowded core |
|---|---|
| Every class of the application, and all that is generated for it, is new to the JVM | 8 s of compiling on each reader, which is half of a cold start |
| Readers and followers fetched and loaded the jar only after the switch | 1 to 2 s, while calls waited |
| Groups switch a few ms apart, and a lane did not know the new row's catalog yet. So some reads ran in the general engine | 36 compiled methods were discarded in that second, the application's among them |
| A leader judges the jar on the replica's thread, for each of its groups in one round | 330 ms for four groups, which sometimes cost it the lead |

## The options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When? | Between the two rounds, when the jar is known to be good | Before them: a refusal would come 30 s late. The price is that the groups stay reserved, so a waiting command cuts the rehearsal short |
| Where? | On a lane of its own, with its own code, kept results, stalls, counters and log | On the clients' lanes: a first run generates classes for 100 ms or more. On a simpler source of rows: a second class behind `Source` would discard the serving lanes' code |
| Which reads? | The reader's own sample, with new placements for each pass | The same placement throughout: every answer was soon kept, and a read cost 16 µs and ran nothing |
| Classes that did not change | They are loaded again | To share them. An application's classes link to each other's entries in one loader, so only a jar with no changed class could gain. The script and `bench` deploy just such a jar, and would have passed while no real deployment did |
| A rollback's classes | Nodes already keep up to four spare releases loaded, with their compiled code | |
| JDK 25's cache with profiles | Not used | It cannot hold an application's classes, and [gained nothing for the platform's](cold-starts.md) |

## What each step gained

One run each of the script's load, 6,000 pages a second, on a machine whose other cores were full. The first two rows had two deployments, and give the first's figure.

| Step | Bad seconds |
|---|--:|
| Before | 17 |
| The rehearsal, paced by the lanes' queues, with one optimising compiler in place of two | 14 and 21 |
| Two again, but with them, the rehearsal and the loading at `nice` 10 | 3 |
| Reads wait out the switch, and find its catalog ready | No method was discarded at the switch. That run's machine failed without any deployment |
| The same at 4,000 pages a second, for 30 s in place of 15 | 0, but the switch came just after the last judged second |

Pacing alone failed because one compiler at a fair share leaves a lane 45% of the core, which is about all that the lane needs. A single compiler also left
readers cold after 45 s of warm-up. Neither was committed.

Only a privileged process can raise a priority again, so a reader's compilers stay low. Where cores are spare that changes nothing. Where they are not, a reader
that is given cold code all the same recovers more slowly: in one run that switched after 3,000 rehearsed reads, pages failed for over 16 s.

Two fifths of a leader's judging sought erased fields where none were named, and a quarter read each service's history twice. Both are gone.

## At the peak

`bad-day.toml`'s deployment and rolling restart ran once at `e4b84be3`, at 60,000 pages a second on 12 groups of 7, on 32 cores that other work shared. No page of 10.3 million was wrong.
The deployment took 22 s and **cost 4 bad seconds**, where the target is none. The rollback took 4.3 s in all, and its switch met the first restart, so its own cost is unknown.

| What was seen | What was changed |
|---|---|
| The leading node stood still for about a second while its groups judged the jar | In a busy group, each long step of judging is followed by a pause twice as long, for all of the node's groups |
| Reads with a new token, and updates' reads, do not wait out the switch. They left compiled code, and the JVM discarded 47 methods | Every other pass of a rehearsal has 48 reads, and gives half of the groups another placement of the same release |

**Neither change showed a gain at the peak.** One more run, at `8a48ffad`, cost 5 bad seconds, and no page of 3.1 million was wrong. The rollback took 4.0 s in all, and failed no call.

| Seconds | Good pages | What happened |
|---|---|---|
| The first three, before any rehearsal | 83, 80 and 48% | One of the two leading nodes lost three leads 0.8 s after the command, and readers discarded 130 methods on paths for late groups and refusals. Its stall was not traced |
| The 19 of the rehearsal | Over 99.9% | |
| Two at the switch | 76 and 96% | 41 methods were still discarded, some of them the old release's, and the lanes' queues overflowed |

With both changes, `deployment-fails-pages` **still failed, with 0 and 3 bad seconds**, in one run on a crowded machine. Its second deployment cuts the first one's rehearsal short, so those three seconds held
the first one's switch and the second one's loading. The second's switch came after the script's last second.

## What is left

The stall at the start was [traced to the compilers](overlapping-faults.md), and reads now move to the new release by degrees.

- Leaders still judge a jar on the replica's thread, with code that has never run. That took about 80 ms of the thread at the peak.
- Voters only load the jar. Their updates run cold after the switch.
- A cluster without readers rehearses nothing.
