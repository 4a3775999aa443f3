# The record of clients' requests, after the fixes

No run showed a loss or a wrong answer beyond what the manual admits for forced elections and for a majority's wrong clocks. Two runs failed on bounds of time.
Mostly two runs shared six cores of a busy machine, with `NODE_OPTS=-XX:TieredStopAtLevel=1`, so passes say little about such bounds.

`run.py` and `lost.py` are the recorder. The others are outside the project. `serial.py` replays random programs on a serial model, and `mail.py` counts messages and timers.
`known.py` sends requests behind known bugs: callees' ids, scans across shard keys, the time after outages, revoked keys, and plain updates of lent rows. It caught four errors planted in a record.

| Command | Commit | Result |
|---|---|---|
| `run.py --seed 32201 --groups 2 --nodes 3 --heap 448m --seconds 200 --grow group,reader --limit page_cache_kib=256 --limit checkpoint_bytes=524288` | 8f9ced46 | FAIL; faults: 15, deployments: 15 |
| `known.py --seed 32211 --seconds 40 --groups 2 --replicas 1 --heap 256m --writers 2 --readers 1 --ops move,reshard,key --faults freeze,all` | 8f9ced46 | PASS; faults: 4 |
| `known.py --seed 32212 --seconds 130 --groups 2 --replicas 3 --heap 224m --writers 3 --readers 2 --ops move,reshard,key --faults freeze,all,kill,pause,cut,link,empty` | 8f9ced46 | PASS; faults: 16 |
| `run.py --seed 32202 --groups 2 --replicas 5 --heap 256m --seconds 190 --grow replace,reader` | 822514ac | PASS; faults: 14, deployments: 12 |
| `lost.py --seed 32203 --groups 2 --seconds 200 --heap 320m` | 87439a20 | PASS; losses: 5, other faults: 5 |
| `serial.py --seed 32213 --seconds 130 --groups 3 --replicas 5 --nodes 5 --heap 384m --writers 2 --readers 1 --ops move,move,reshard,group --faults kill,pause,cut,link,old,empty,all` | 87439a20 | PASS; faults: 14 |
| `lost.py --seed 32204 --groups 2 --seconds 150 --heap 320m --fault plain,moved_away,split,deployed,slow_clock,readers_paused,all_return_empty --calm` | d6d8ff7c | PASS; losses: 4, other faults: 0 |
| `run.py --seed 32205 --groups 3 --nodes 5 --replicas 5 --heap 448m --seconds 230 --grow group,replace` | d6d8ff7c | PASS; faults: 16, deployments: 14 |
| `lost.py --seed 32206 --groups 2 --nodes 3 --seconds 150 --heap 448m --warm 8 --fault slow_clock,readers_paused,all_return_empty,long_outage --calm` | d6d8ff7c | PASS; losses: 7, other faults: 0 |
| `known.py --seed 32214 --seconds 110 --groups 2 --replicas 3 --nodes 3 --heap 384m --writers 3 --readers 2 --ops move,reshard,key,group --faults freeze,all,kill,pause,cut,link,old,empty` | d6d8ff7c | PASS; faults: 16 |
| `run.py --seed 32207 --groups 2 --nodes 3 --heap 448m --seconds 140 --fault lossy --still --no-deploys --grow= --overlap 0 --readers 2 --writers 2 --tellers 2 --watchers 2` | d6d8ff7c | FAIL; faults: 16, deployments: 1 |
| `known.py --seed 32215 --seconds 45 --groups 3 --replicas 1 --heap 256m --writers 2 --readers 2 --ops move,reshard,key --faults freeze,all,cut` | 2675ffc0 | PASS; faults: 6 |
| `mail.py --seed 32216 --seconds 45 --groups 2 --replicas 3 --nodes 3 --heap 384m --writers 3 --hot 8 --ops move,reshard --faults kill,pause,cut,all` | 2675ffc0 | PASS; faults: 9 |

## Breaches

- **P8d, seeds 32201 and 32207:** a leader that lost 20% of its packets stalled updates for 1.55, 1.46, 1.57 and 2.65 s. In 32207 it stepped down and won again, and the longest gap between faults was 0.2 s. Not tried on 0.4.0.
- **P11b, seed 32201:** 7 of 8,926 refusals in a flood took over 1 s. The two that were read took 1.1 s. This fits bug 259.
- **Excused by the recorder:** in 32201, one timer and two expiries were early by the clients' clock while all voters' clocks were set back 5 s and then right. In 32202 and 32205, 13 updates were slow (P8b) on a saturated machine. These were not read one by one.
- **Forced elections:** 16 of them lost 515 acknowledged updates and tore 138, all in the lost time. `torn` mostly said "there may be more rows", so A8 was really judged for only 3 torn rows, and its rule for journals was void.

## Promises

The counts are checks, summed over all runs. A row covers only what its rules say, which is often a part of the promise.

| Promise | Rules (checks) |
|---|---|
| B1 | as P1a |
| B2 | as P1c |
| B3 | as P2 and P3 |
| B4 | a token that saw a lost write never reads that row's other history (2,215) |
| B5 | as P5 |
| B6 | as P6 |
| B7 | as P7 |
| B10 | as V1 to V3 |
| P1a | rows of a backup (639,724); rows of the end (422,064); rows of the restarted cluster (422,064); 18 more (199,184) |
| P1c | a minority acknowledges nothing (790); a minority acknowledges nothing, while nodes came or went (370) |
| P1d | an update outside the lost time ran once at most (11,562); a keyed update in doubt ran at most once (10,954); a key gives its first reply, also a refusal (7,991); 4 more (12,046) |
| P1e | rows of a backup (639,724); rows of the end (422,064); rows of the restarted cluster (422,064); 7 more (58,869) |
| P1f | an update is kept, unless its group lost that time (19,252); a counter repeats no number outside the lost time (13,818); an update that is acknowledged after a forced election, or before the lost time, is kept (11,655) |
| P2a | reads equal a serial model (4,972) |
| P3a | an inbox never goes back (121,471); no callback before its handler, nor that before its sender (33,934); no message before its sender (19,580) |
| P3b | nobody sees an update without those acknowledged before it was sent (259,490); a group stamps its updates in their real order (116,361); nor over two answers, with a token (90,470); 3 more (69,148) |
| P4a | an answer is no older than its token (122,567); an update follows its token (121,089); a refusal is no older than its token (4,047) |
| P4b | no answer is over 2 s stale (259,490); an answer has what was acknowledged (36,144); an answer has the atomic updates that it must (33,517) |
| P4c | an answer has what was acknowledged (36,144); fresh sees all that was acknowledged (17,164); a fresh answer has the atomic updates that it must (8,406); 1 more (62) |
| P5 | rows of a backup (639,724); rows of the end (422,064); rows of the restarted cluster (422,064); 1 more (84) |
| P6 | a chained update's reads (2,972); no replica disputes a block (223); no node logs a differing digest, or a dead thread (68); 1 more (60) |
| P7a | no answer where a refusal is due (96,101); every call is counted (93,129); a refusal is earned (1,739); 4 more (2,029) |
| P7b | a reply comes within 1 s of its deadline (425,052) |
| P8a | a group that a fault spares serves every read (4,451); a group that a fault spares serves every update (4,366) |
| P8b | another group delays an update by 750 ms at most (4,366) |
| P8d | a reply comes within 1 s of its deadline (425,052); a majority serves reads within 1 s of a fault (123); a majority serves updates within 1 s of a fault (123) |
| P9 | a row's changes come in their true order (78,163); every committed change comes (54,126); only the refusals that the docs list (33,160); 13 more (45,925) |
| P10a | a message runs once, and only if its sender committed (65,816); messages keep their order over two hops (36,088); a message from outside the lost time runs once, as does its callback (5,681); 4 more (5,063) |
| P10b | each timer runs once (8,162); timers run in the order of their times (756); no timer runs in two shards, or unset (42) |
| P10c | a read's time is recent (9,853); no timer runs early (8,162); no timer is early by the clients' clock (2,411); 1 more (1,631) |
| P11a | a flood of reads is over within 3 s (454); a flood of updates is over within 3 s (366) |
| P11b | excess updates are refused at once (8,926); excess reads are refused at once (3,308); other updates are served meanwhile (5); 1 more (5) |
| P12a | an update finds what the last one wrote (18,075); what an atomic update read holds at its commit (2,039); atomic updates equal a serial model (1,448); 2 more (1,163) |
| P12b | an answer has all of an atomic update or none (39,436); an account's stamps rise with its versions (18,075); a follower has all of an atomic update or none (6,518); 6 more (11,366) |
| P12c | a refused update left nothing (1,848); each atomic update ran once, and a refused one left nothing (1,680); a retried atomic update gives its first reply (689) |
| P12d | an update in doubt settles (1,209) |
| P13a | an answer is within the limit for as long as fresh_ms says (35,914); a watch has what was acknowledged (28,152); no frame from long before a loss is called fresh (28,152) |
| P13b | a held answer is that of its event's frame (102,638); the first event has every answer (35,914); watches equal a serial model (10,020); 1 more (4,856) |
| P13c | frames never go back, nor behind the token (64,073); a stream outlasts deployments, moves and reshardings (40) |
| S1 | an update that throws leaves nothing (15,040); no trace (758) |
| S2 | the right code (965) |
| S4 | reads equal a serial model (4,972); a routed scan is whole (2,794) |
| S5 | a routed scan is whole (2,794); a scan over shard keys is refused (2,203) |
| S7 | an update's reads see all that was acknowledged (7,111); no conflict is overlooked (2,972) |
| S9 | ids are unique (43,419); a shard's ids rise (18,614); no id is issued twice (11,655); 2 more (9,784) |
| S10 | the time lies within the call (6,526) |
| S11 | a pass is its last renewal's, or has a time and is gone (238,363); an expired row never returns (1,727); no row expires early (1,727); 2 more (20) |
| S13 | texts, lists, sets and maps return equal from a call (1,590) |
| S15 | texts, lists, sets and maps return equal from a call (1,590) |
| S18 | too many steps are refused (90) |
| S21 | a field lasts until it is erased, and never returns (4,445) |
| S23 | a field lasts until it is erased, and never returns (4,445) |
| S27 | a backfill overwrites no update (5,935); a backfill visits each row once (50); backfills end with each row visited alike (14) |
| M1 | a callback runs once, with the outcome (43,237); a handler's read sees its sender's write (11,838); messages and callbacks ran once, in order (894) |
| M2 | a cancelled timer never runs (2,200); cancel is too late only once it is due (1,283) |
| M7 | a rejected message with no callback is kept, once (983); each retried message runs once (832) |
| A1 | an atomic update reads its own writes, and a whole sum (6,998); atomic updates equal a serial model (1,448) |
| A2 | atomic updates equal a serial model (1,448) |
| A3 | cx.update without @Atomic fails (517) |
| A4 | one instant (3,248) |
| A7 | no row stays lent (20) |
| A8 | an account agrees with its journal, or torn has named it (720); torn names every torn row (3) |
| I1 | an index of expiring rows is its table (11,798); an index is its table, also past a cursor (5,548); a unique index is its table (2,704); 3 more (1,196) |
| I2 | a unique index is its table (2,704) |
| I3 | an index is its table, also past a cursor (5,548) |
| I4 | a unique index that answers has no key twice (4,907); key_taken is earned (1,050); a unique key has one holder (895) |
| I5 | an added index is whole, or unavailable (359) |
| H1 | an update fails only for a passing cause (195,325); a read fails whole, and only for a passing cause (20,297) |
| H2 | a key with another argument is refused (1,253) |
| H3 | a cut token is refused (776); only a token from before a group's return is refused (248) |
| H4 | an update ran if settling says so, and only then (28,220); a try is barred only if its call was settled, and never ran (9,635); no try runs once settling has said that none ran (4,398); 1 more (3,788) |
| W2 | watches equal a serial model (10,020) |
| W3 | watches equal a serial model (10,020) |
| F2 | a row's changes come in their true order (78,163) |
| V1 | proofs verify (438) |
| V2 | proofs verify (438) |
| V3 | forged proofs fail (438) |
| E1 | an export has all that was acknowledged (77); an export is one frame (77); an export has no lost write (47) |
| E3 | a failed export leaves no folder (5) |
| K3 | an unexposed read is refused (741) |
| K5 | a revoked key is refused (1,340) |
| R1 | removed nodes exit with 78 (5); SIGTERM ends a node within 10 s (2) |
| R10 | no answer shows a lost write afterwards (36,144); an update builds on no lost write (16,225); a token that saw a lost write never reads that row's other history (2,215); 2 more (58) |
| G1 | commands succeed (127) |
| G2 | commands succeed (127) |
| G4 | an update commits where its shard lies (19,761); a shard's ids rise (18,614); a key gives its first reply (2,649); 3 more (817) |
| G6 | rows of a backup (120,000); rows of the end (80,000); rows of the restarted cluster (80,000); 7 more (52,537) |
| N1 | a backup has all that was acknowledged (6); a backup has all the atomic updates that were acknowledged (6); the end has all that was acknowledged (4); 3 more (12) |
| N2 | a key gives its first reply (1,400); stamps go on rising (10); old tokens are refused (6) |
| P7 | a read fails whole, and only for a passing cause (20,297) |
| P13 | no watch calls a lost write fresh afterwards (28,152); a stream ends only for a passing cause (1,334) |
| P2 | a height lies between its frame's updates (620,724); one height for a frame (620,724); heights name the groups touched (170,057); 7 more (561,990) |

**Not checked:** B8, B9, B11, P1b, P2b, P8c, P8e, S3, S6, S8, S12, S14, S16, S17, S19, S20, S22, S24, S25, S26, S28, M3, M4, M5, M6, M8, M9, M10, A5, A6, I6, H5, H6, H7, H8, C1, C2, C3, C4, C5, C6, W1, W4, W5, W6, U1, U2, U3, U4, U5, U6, U7, U8, U9, U10, F1, F3, F4, V4, V5, E2, K1, K2, K4, K6, K7, K8, R2, R3, R4, R5, R6, R7, R8, R9, R11, G3, G5, G7, N3, N4, N5, N6, N7, N8, L1, L2, L3, L4, L5, L6, L7, L8, L9, L10, T1, T2, T3, T4, T5, T6, T7.

## Later records

None showed a breach. They ran on busy cores with the same flag, and the checker excused 32 late replies for that, and 6 early expiries or timers under a whole group's wrong clocks.
`mix.py` is a serial checker outside the project. Power cuts, TLS, end users, upgrades and the clients' libraries were not covered. Bugs 1510, 1511, 1515 to 1517 and 1666 were fixed after the last.

| Commit | `run.py` | `lost.py` | `mix.py` | First failed by the checker's own mistake |
|---|---|---|---|---|
| `0c69324c` | 70101, 70103, 70106, 70107 | 70102, 70104, 70105 | 70201 to 70204 | 70102, which misread stored keys |
| `1ad9e429` | 81102, 81103 | 81101 | 81201 | 81103, which took a frame for a time |
| `a6da80d9` | 81105 | 81104 | | 81105, likewise |

## Lost merges, and lost moves into the group

A tester (a model) ran these at `03184e82`, on four cores that mostly had a second cluster, with the same flag and `--readers 3 --writers 3 --tellers 4 --watchers 4`.

| Run | Cluster | Faults, or what was lost | Result |
|---|---|---|---|
| `run.py` 94101 | 2 groups of 5, shared nodes | 12 faults, 11 deployments | PASS, with 129 `known` |
| `run.py` 94106 | 2 groups of 3 | 14 faults with old and empty disks, 17 deployments | FAIL on P10c |
| `lost.py` 94102 | 2 groups of 3 | `moved_here`, `merged_here`, `merged_away` | PASS |
| `lost.py` 94103 | 3 groups of 3 | `shuffled`, `moved_here`, `deployed`, `merged_here`, `mail_moved_here` | PASS |
| `lost.py` 94104 | 4 groups of 3, 6 shared nodes | `deployed`, `merged`, `mail_moved_here`, `moved_here` | PASS |
| `lost.py` 94105 | 2 groups of 5 | `merged_here`, `deployed`, `moved_here`, `split`, `shuffled`, `mail_moved_here` | PASS |
| `lost.py` 94107 | 2 groups of 3 | `plain`, `deployed`, `moved_away`, `merged`, `old_disk` | PASS |

- **Accounts** are now judged at each loss, whether or not `torn` succeeds. All 2,760 checks held, and no run of `lost.py` had a `known` breach. The 23 losses took 781 acknowledged updates of the lost times, and tore 315.
- **94101** excused 18 watched times that were 5 s behind under a whole group's wrong clocks, and 111 breaches of P8 and P11 on saturated cores. It says nothing about bounds of time.
- **94106** called 28 timers early by up to 0.2 s. The checker dated each by an update of an added group, whose `cx.now()` was 250 ms ahead (bug 18). Without that offset no timer of the run is early. The rule was not changed.
- **Three bugs that these passes missed** were shown by scripts. A repeated resharding deletes the waiting messages of updates that were kept. After a lost merge, retried messages stick, and a split deletes them. After a lost arrival, `torn` names rows from long before the lost time.

`lost.py` covered parts of A7, A8, B4, E1, G4, G6, H1, H3, I1, I4, P1, P4, P6, P7, P9, P10a, P12, P13, R10, S9, S11 and W3, and `run.py` its rules in the table above.
The list under "Not checked" stands. Lost backfills, and losses in the middle of a move or a resharding, were not tried.

## The last record

A tester (a model) ran these at `83d5282c`, each once and with the same flag. All but 552008 ran two at a time, on five cores each. None showed a loss or a wrong answer
beyond what the manual admits for forced elections and a majority's wrong clocks. Two runs just before that commit failed on P8d, which is not fixed.

| Command | Result |
|---|---|
| `run.py --seed 552001 --groups 2 --replicas 5 --nodes 5 --heap 512m --seconds 140 --grow= --audit-rate 200 --rest 0.5 --fault cut_from_group,drop_from_group,cut_off,pause_leader,forced_election,bridge,cut_off,mute_leader,kill_leader` | PASS; 18 faults, with those behind bug 2106 |
| `run.py --seed 552002 --groups 3 --seconds 150` | PASS; 13 faults, 3 `known` |
| `run.py --seed 552003 --groups 2 --replicas 5 --heap 256m --seconds 130 --grow replace,reader` | PASS; 9 faults, 99 `known` |
| `run.py --seed 552004 --groups 3 --nodes 3 --heap 512m --seconds 130 --grow group,reader` | PASS; 12 faults |
| `run.py --seed 552008 --groups 2 --seconds 50 --still --no-deploys --grow= --fault flood_reads,flood_updates` | PASS; 3 floods, alone on ten cores |
| `lost.py --seed 552006 --groups 3 --heap 320m --seconds 150` | PASS; 5 losses took 136 acknowledged updates. `torn` succeeded after 3 |
| `midway.py --seed 552007 --seconds 110` | PASS; 5 losses took 19 acknowledged updates |
| `more.py --seed 552005 --groups 2 --replicas 5 --nodes 5 --heap 448m --seconds 110 --warm 6 --rest 0.5 --writers 5 --readers 2 --watchers 1 --grow= --fault cut_from_group,cut_off,pause_leader,kill_leader,drop_from_group,old_disk,bridge,kill_all` | PASS; 14 faults, 10,262 serial executions, 431 proofs |

`more.py` is an earlier tester's serial checker, outside the project. It also uses both clients, and a proxy that resends.

- **All 102 `known` breaches** came while all of one group's clocks were 5 s behind, or when those came right. They are 3 timers and 14 expiries that were early by under 5 s, and 85 watched times that were about 5 s behind.
- **P8d failed at `3ea71b18`** (bug 251). With a leader's links at 20 kB a second, its group took no update for 4.3 s in `run.py --seed 551003 --groups 3 --seconds 150`.
  Seed 551007 had only `--fault slow_leader`, and stalled updates and reads for 4.1 to 4.7 s in two of four faults. The cause was not traced. No run in the table drew that fault.
  In 551003, 22 more updates and one gap took 1 to 1.8 s on saturated cores. Four other runs at that commit passed: 551002 (`run.py`), 551004 (`more.py`), 551005 (`lost.py`) and 551006 (`midway.py`).
- **H4 is judged after forced elections again.** After those of 552001, 3,730 resent tries got a run's reply, 2,118 were barred, and settling said 993 times that none ran.
  In a short trial those counts were 645, 455 and 181, and without `aac9eda4` they were 2, 3 and 0. Three errors that were planted after a forced election were caught. `lost.py` settles no calls.

**Covered,** often only in part: B1 to B7, B10, P1a, P1c to P1f, P2a, P3 to P7, P8a, P8b, P8d, P9 to P13, S1, S5, S7, S9, S11, S21, S23, S27, M1 to M4, M7, A1, A4, A7, A8, I1 to I5,
H1, H3, H4, C2, W5, F1, F2, V1 to V3, E1, R1, R10, G1 to G4, G6, N1 and N2.

**Not covered** by any rule of that name: B8, B9, B11, P1b, P2b, P8c, P8e, S2 to S4, S6, S8, S10, S12 to S20, S22, S24 to S26, S28, M5, M6, M8 to M10, A2, A3, A5, A6, I6, H2, H5 to H8, C1, C3 to C6, W1 to W4, W6,
F3, F4, V4, V5, E2, E3, R2 to R9, R11, G5, G7, N3 to N8, and all of U, K, L and T. No run had TLS, end users, upgrades, power cuts or the optimizing compiler.

**Weaker than at the round's start.** This comes from reading, partly an earlier tester's. The first paragraphs of P1 to P13 still say what the design does. The list of promises lacks the upgrade from 0.4.0, and the 300 ms in which a leader with slow links should hand over.

| Promise | What the manual or the README now admits |
|---|---|
| P1f | A group that served on old disks must delete what it took for a shard that had moved away |
| P8a, P8e | On shared nodes, one group's flood of updates has other groups' long reads refused (bug 2105) |
| P8d | A leader with slow links can stall its group for seconds. `consensus.md` still says 300 ms |
| P10a, M1 | After a lost move or merge, messages and timers may be kept as failed, with no callback |
| P10c, S11 | A group of one that starts alone with a wrong clock can expire rows early |
| H4 | A call with no date, or one over five minutes old, cannot be settled as not run |
| K5 | An update on a very slow link can run after its key's revocation (bug 2107) |
| V2, V3 | An earlier release's proof can be incomplete or edited, and still verify |
| A8 | `torn` names only the last loss's rows unless told otherwise, and often says that there may be more |
| S4, S20, S23, G1, G7 | More scans, deployments, erasures, changes of nodes and reshardings are refused |
