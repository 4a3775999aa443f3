# The promises, checked under faults for 0.6.0

## The last check

A tester (a model that wrote none of the product) gave [the recorder](../system-tests/src/test/recorder/README.md) TLS, zones, spares, outside calls, local indexes, `put` and `delete`,
clean restarts beside wrong disks, and the Java client. It made 20 runs on six cores, each seed once. Six ran at `2bb4c8fa`, which has the frozen code, and two more after the one fix that followed.
**No record showed a loss or a wrong answer,** beyond what `force-election` gives up. Three runs failed through the product, and six through the recorder's own mistakes.

| Bug | What happened | Seed |
|--:|---|--:|
| 3110 | **P8 is weaker than in 0.5.0.** A group that heard the others 2.5 s late paused its own updates for 1.58 s as its links recovered, in 1 of 12 such faults. The manual now allows 1.5 s, where 0.5.0 promised under a second. The recorder's rule was not eased | 680007 |
| 3111 | **P14 can need an operator.** A shared node died, and `group add` began 11 s later, before the repair was due. The add waited for the dead node, and no spare took over in 206 s, which is a wait that the manual lists. Meanwhile the folder of that command listed the new group, so its backups were refused and **its archive saved no moment for 200 s.** The groups served, and all went on once the machine returned | 680103 |
| 3112 | On saturated cores, a node with no majority logged `stopped` 9.1 s after SIGTERM, but had not exited at 10 s | 680102 |

Bug 2721 did not show on cores with room. In 12 `deaf_group` faults no call to another group failed or broke a rule. Their longest gap, in the seven that were measured, was 0.73 s.

### Promise against evidence

The brief asks for P1, P2, P4, P5, P6 and P7. Counts are checks in the five runs of `run.py` at `2bb4c8fa`, and the words cover all runs.

| Promise | Checks | What was checked |
|---|--:|---|
| P1 | 1,853,834 | Every acknowledged update is in the final, restarted and restored states, once. No minority acknowledged one. Nor did an old copy from a clean stop, whether or not its baton had been claimed |
| P2, P3, P4 | 1,402,351 | Each answer equals the model at its frame, is in real order, and is no older than its token or 2 s. That includes the Java client's answers |
| P5, P6 | 927 | No row that no update wrote, one digest for a height, and the reads of chained updates |
| P7 | 252,196 | Reads were whole or refused. On cores with room, none of 38,023 came over 18 ms after its deadline. On saturated cores 93 replies were over 1 s late |
| P8 | 33,159 | On cores with room, updates paused for 0.27 to 0.60 s when a leader was killed, paused, deaf or cut off, and for up to 0.87 s when a group lost the timekeepers. A crawling leader cost 1.11 s. A clean restart beside a lost replica kept its vote each time. **See 3110** |
| P9, P10, P12, P13 | 276,148 | [The rules of 0.5.0](promises-checked-0.5.0.md#promises), through moves, reshardings, deployments and repairs |
| P11 | 8,149 | In four floods, the excess was refused within 0.49 s, and no other probe failed or took over 0.3 s |
| P14 | 43 | On cores with room, a lost zone paused updates for at most 0.51 s. Spares replaced 16 machines that were killed for good, also when the spare died, or another voter restarted or paused. **See 3111** |
| P15 | 32 | Each restore and export of a moment equalled the model at its frame, within the promised times. Every refusal named a gap |
| P16 | 15,551 | A mock provider got only calls of committed runs, each with one key of its own. Each callback ran once, with the provider's reply. A restored cluster sent nothing until it was told to |
| Local indexes, `put`, `delete` | | Every scan and every reply was the model's, beside atomic updates of the same rows |

`corrupt.py` planted 21 errors for the new rules in 680008. It caught 20. The other showed that added groups were not held to P14, and it is caught now.

### The runs

All but 680012 had `NODE_OPTS=-XX:TieredStopAtLevel=1`. A command is `run.py --seed SEED --zones --groups 2 --grow ""`, changed as shown, with the faults in `--fault`. Loaded runs had one to three clients of each kind,
and kept the cores 90 to 99% busy. *Light* is `--groups 3 --quiet --no-deploys --pace-ms 150 --audit-rate 8` with one client of each kind, which left a third of the cores idle. No breach was excused in those.

| Seed | Code | Options | Faults | Result |
|--:|---|---|---|---|
| 680001 | `2a449030` | `--groups 3 --still --no-deploys`, no zones, 89% busy | `deaf_group` five times, `late_leader`, `pause_group`, `cut_group_off` | PASS |
| 680002 | `2a449030` | `--nodes 3 --tls --repair-s 10` | `kill_zone`, `lose_machine`, `spent_baton`, `restart_beside_loss` | FAIL (a) |
| 680003 | `2a449030` | `--tls --archive 2` | `spent_baton`, `cut_zone`, `restart_storm`, `old_readers`, `cut_off` | PASS |
| 680004 | `2a449030` | `--replicas 5 --nodes 5 --tls --repair-s 20 --archive 1` | `lose_machine`, `spent_baton`, `pause_zone`, `restart_storm` | FAIL (b) |
| 680005 | `2a449030` | `lost.py --tls` | `readers_restart`, `survivors_restart` | PASS |
| 680006 | `2a449030` | `--repair-s 8 --limit page_cache_kib=256` | `lose_machine` seven times | Ended early (c) |
| 680007 | `2a449030` | Light | 26 faults of 22 kinds | **FAIL, 3110** |
| 680008 | `2a449030` | `--nodes 6 --tls --repair-s 25 --archive 2 --grow reader,group` | `lose_machine`, `kill_zone`, `restart_beside_loss`, `spent_baton`, `empty_majority`, `flood_reads` and three more | FAIL (d) |
| 680009 | `300431ad` | `--nodes 3 --tls --archive 1 --grow replicas,group,replace,layout` | 16, with wrong clocks, damaged disks, `forced_election` and `kill_all` | FAIL (e) |
| 680010 | `300431ad` | `lost.py --replicas 5 --nodes 5` | `readers_restart`, `merged` | PASS |
| 680011 | `300431ad` | `--replicas 5 --repair-s 15 --no-deploys` | `lose_machine`, `restart_beside_loss`, `spent_baton`, `kill_zone` | PASS |
| 680012 | `300431ad` | `--repair-s 5 --no-deploys` | `empty_majority`, `old_majority`, `lost_copies`, `spent_baton` and five more, with three unplanned repairs | Ended early (c) |
| 680101 | `2bb4c8fa` | `--tls --repair-s 25 --archive 1` | `lose_machine`, `kill_zone`, `spent_baton` | PASS, 18 `known` |
| 680102 | `2bb4c8fa` | `--replicas 5 --nodes 5 --tls --repair-s 25 --archive 1` | `lose_machine`, `cut_zone`, `spent_baton` | **FAIL, 3112**, 16 `known` |
| 680103 | `2bb4c8fa` | `--nodes 3 --tls --repair-s 25 --archive 1 --grow group` | `lose_machine` | **FAIL, 3111** |
| 680104 | `2bb4c8fa` | `--replicas 5 --repair-s 25 --archive 1 --no-deploys` | `lose_machine`, `pause_zone`, `old_majority`, `restart_beside_loss` | PASS, 1 `known` |
| 680105 | `2bb4c8fa` | Light | 15 faults of 13 kinds, with both floods | PASS |
| 680106 | `2bb4c8fa` | `lost.py --tls --calm` | `readers_restart`, `old_disk`, `moved_here` | PASS |
| 680107 | `2ccf1e08` | `--nodes 3 --tls --repair-s 15 --archive 1 --no-deploys` | `lose_machine`, `cut_zone`, `restart_beside_loss` | PASS |
| 680108 | `2ccf1e08` | `--replicas 5 --nodes 5 --tls --archive 1 --no-deploys` | `kill_zone`, `old_disk`, `kill_all`, `old_readers`, `spent_baton` | PASS, 61 `known` |
| 680109, run by that fix's author | `d368f958`, with the second fix of 3131 | `--nodes 3 --tls --repair-s 20 --archive 1 --grow reader` | Four, drawn at random | PASS, 3 `known` |

Every `known` breach is a delay on saturated cores. The loaded runs of `run.py` from 680101 on ran two at a time, so each had few faults. The recorder's mistakes were mended, and no seed was run again:

- (a) It restored a cluster without TLS and then sent no key, and expected the wrong caller in watches. It also took a group that served after an unplanned repair for one whose old copy had voted. That rule now needs the members to be unchanged.
- (b) It wanted status 0 from JVMs that it had stopped in their first seconds, which end with 143. That status now passes if the node did not yet answer.
- (c) An exception ended the run before its final state was read. The updates and reads until then held their rules.
- (d) The flood spent its time in TLS handshakes, and made 18 calls. One of those waited 5 s at a reader that was being removed.
- (e) The Java driver kept its token after a forced election, so ten updates stayed in doubt.

**Not covered:** time under a heavy load, on shared nodes or with the optimizing compiler; a flood with TLS; the number of sound copies at each step of a repair; `spread`; outside calls across a forced election;
webhooks and secrets; whether the Java client really picked readers by key; the `put` and `delete` commands themselves, whose HTTP methods were called; the TypeScript client, end users, proxies, upgrades and power cuts.
Lock step, summaries and the demotion of slow leaders ran, in at most four groups, but have no rule of their own.

## Earlier in the work

A tester (a model that wrote none of the product) ran [the recorder](../system-tests/src/test/recorder/README.md), each seed once. No record showed a loss or a wrong answer,
beyond what `force-election` gives up. One run failed through the recorder's own mistake.

The runs had four cores of a busy machine, which were mostly saturated. The first two ran side by side. **So they say almost nothing about time** (P7's deadlines, P8 and P11),
and each had only a few faults. All had `NODE_OPTS=-XX:TieredStopAtLevel=1` and `--readers 3 --writers 3 --tellers 4 --watchers 4`.

### The records

The first six ran at `ccb6d663`, and the last three at `78191efe`. Together they have 328,520 calls. Faults marked * are the new ones, whose right disks return.

| Command | Faults, in order | Calls | Result |
|---|---|--:|---|
| `run.py --seed 660101 --groups 2 --heap 320m --seconds 130 --archive 3 --grow reader,group` | `cut_off`, `empty_majority`\*, `old_majority`\*, `kill_all` | 41,680 | PASS, 143 `known` |
| `run.py --seed 660102 --groups 2 --replicas 5 --nodes 5 --heap 448m --seconds 130 --grow replace,reader` | `replace`, `kill_majority`, `empty_majority`\* | 39,082 | PASS, 9 `known` |
| `run.py --seed 660103 --groups 2 --nodes 3 --heap 512m --seconds 100 --archive 2 --grow group` | `cut_off`, `pause_leader`, `flood_reads`, `old_disk`, `empty_majority`\*, `kill_leader`, `forced_election` | 42,804 | PASS |
| `lost.py --seed 660104 --groups 2 --heap 320m --seconds 100` | The losses `all_return_empty`, `old_disk` and `moved_here`, and three small faults | 28,053 | PASS |
| `run.py --seed 660105 --groups 2 --replicas 5 --heap 256m --seconds 100 --no-deploys --grow replace` | `replace` three times, `old_majority`\*, `pause_leader` | 41,183 | **FAIL**, 9 `known` |
| `run.py --seed 660106 --groups 4 --nodes 6 --heap 448m --seconds 90 --no-deploys --grow replicas` | `old_group`\*, `pause_leader`, `kill_leader`, `cut_off`, `old_majority`\* | 61,021 | PASS |
| `run.py --seed 660107 --groups 2 --replicas 5 --heap 256m --seconds 75 --no-deploys --archive 2 --grow reader` | `pause_leader`, `old_majority`\*, `cut_off`, `kill_leader` | 23,484 | PASS |
| `run.py --seed 660108 --groups 2 --nodes 3 --heap 512m --seconds 80 --archive 2 --grow replace,group` | `replace`, `kill_all`, `cut_off`, `empty_majority`\*, `pause_leader` | 38,046 | PASS |
| `lost.py --seed 660109 --groups 2 --replicas 5 --nodes 5 --heap 448m --seconds 55 --calm` | The losses `survivors_restart` and `all_return_empty` | 13,167 | PASS |

The faults were chosen with `--fault`, and `--warm` and `--rest` were shortened. All 161 `known` breaches are delays on saturated cores. The five forced losses took 141 acknowledged
updates, tore 15 and emptied 67 accounts, as the manual allows. The archives gave 4 restores and 9 exports, and refused 5 times as gaps.

- **In 660105 a group served with three of five disks old,** which broke the rule that it must wait 654 times. Its two other replicas were meant to be behind. But the kernel
  delivered the killed leader's last writes once their cut healed: one of them then led with height 2907, the last that had been acknowledged. Every rule about data held.
  A trial with two bare sockets showed the same delivery. The fault now drops those writes, and the rule is unchanged. The seed was not run again.
- **The recorder is new in three ways.** A majority or a whole group restarts on empty or old disks, must acknowledge nothing for 20 s, and then gets its right disks back.
  Every staged loss must have needed consent. And moments of an archive that is killed now and then are restored or exported, and compared with the record. No rule was eased.
- **`corrupt.py` caught all 41 planted errors of losses** in 660104, and 77 of the 84 others in 660103. Three of the other seven were then caught in 660105 or 660106.
  The last four need a moment with idle cores. They were caught in 660105 only with the excuse for saturation switched off.

### The promises

The numbers are those of [the manual](../docs/reference/promises.md). The brief asks for P1, P2, P4, P5, P6 and P7.

| Promise | What the records show |
|---|---|
| P1 to P6, P9, P10, P12, P13 | Every run of `run.py` held their rules, which are [those of 0.5.0](promises-checked-0.5.0.md#promises) |
| P7, P8, P11 | Reads were whole or refused. Late replies were excused for saturated cores. There was one flood, of reads |
| New: nothing is lost without consent | Groups waited on empty and on old disks, and lost nothing. Each loss in `lost.py` needed `force-election` |
| New: a token of a forgotten history is refused | Only after a forced election and after a restore. **Not after the whole cluster's disks went back** |
| New: the cluster changes its own nodes | `group`, `reader`, `replicas` and `replace` ended under faults, also after the command was killed. The recorder then runs the command again, so it does not show that a change ends with none |
| New: P15 | Each moment equalled the model at its frame, had all that was acknowledged 3 s before, and nothing that was sent later. Whether a refused time really lay in a gap was not judged |
| P14, P16 | They are planned, and not yet in the manual |

**Not covered:** the cases in which witnesses miss old disks, witnesses that stay down, groups of one, wrong clocks, damaged disks, slow and lossy links (bug 251), floods of updates,
`layout`, `config` and `apply`, `--changes-since`, an archive's `--keep` and its damaged files, and an archive across a real loss. Nor were revoked keys, end users, TLS, foreign cursors,
the conversion of values, old proofs, upgrades, power cuts, the clients' libraries or the optimizing compiler.

### After the work on speed and everyday trouble

Another tester (a model that wrote none of the changes since `6b308d71`) read those changes, and made these runs, each once. **None showed a loss or a wrong answer.** They had the options
above and four saturated cores, so they too say almost nothing about time. Every `known` breach is of P8. The 59 came during or just after `deaf_group`, when another group's updates were late or failed for
about 3 s. The checker put that down to saturation, and it was not traced.

| Code | Command | Faults | Replies | Result |
|---|---|---|--:|---|
| `631cc4fc` | `run.py --seed 670101 --groups 2 --nodes 3 --heap 512m --seconds 120 --grow reader,group` | `kill_leader` twice, `pause_leader`, `cut_off`, `kill_all` | 68,039 | PASS, 2 `known` |
| `82885733` | `run.py --seed 670102 --groups 3 --heap 320m --seconds 110 --grow ""` | `deaf_group`, `late_leader`, `kill_readers`, `lossy`, `lag`, `kill_timekeepers`, `lag_readers`, `pause_group`, `deaf_leader` with `pause_leader` | 39,260 | PASS, 59 `known` |
| `1fed2986` | `run.py --seed 670103 --groups 2 --nodes 3 --heap 512m --seconds 100 --grow ""` | `kill_leaders`, `pause_group`, `cut_off`, `kill_readers`, `planned_stop`, `lossy`, `kill_all` | 33,149 | PASS, 2 `known` |
| `5dbbd00a` | `run.py --seed 670104 --groups 2 --nodes 3 --heap 512m --seconds 60 --reshards 60 --grow ""` | `kill_leader`, `pause_leader`, `cut_off`, `late_leader`, `kill_readers` | 23,653 | PASS |
| `82885733` | `simulate --market --from 670000 --seeds 120` | Simulated | | None failed |

**The Java client over HTTP/2.** The recorder has no TLS, so a separate program, which was not kept, drove three Java clients with a key each. The cluster had TLS, two groups on three shared nodes, and two readers.
Nodes were killed singly and all at once, stopped, paused and cut off. Both readers were dead for 12 s, a key was revoked, and shards moved and were resharded throughout.

| Checked, with no breach | `631cc4fc`, 12 faults | `b24d6069`, 8 faults |
|---|--:|--:|
| An answer has its own call's method, argument and padding, and its own caller if it asks. It never shows the second of two updates without the first | 442,653 | 507,013 |
| It has all of its user's updates | 366,176 | 456,504 |
| A fresh one has all that was acknowledged to another client | 19,129 | 12,742 |
| An update runs once | 30,518 | 38,042 |
| A retry with a random earlier key gives the first reply | 15,259 | 19,021 |
| A read that begins after its key's revocation fails | 24,370 | 29,650 |

The clients opened 463,899 and 530,022 streams, on 49 and 44 shared connections. Apart from those of the revoked key, 363 and 268 reads failed, most as `deadline`. No update did.
With curl over HTTP/2, a watch ended when its key was revoked, and a used ticket, a doubled key and an oversized body were refused. But curl often lost such a refusal ([bug 2720](bugs/bug-2720-curl-loses-early-refusals.md)).

**Only read, or not reached:** the TypeScript client's shared connections, proxies that alter the echo of key and token, and rehearsals on real processes, of which none was confirmed. No voter was seen to act as a reader.

### Weaker than in 0.5.0

This comes from reading the changes of `docs/`. The first paragraphs of P1 to P13 are unchanged. Most rows trade an answer that might be wrong for a wait or a refusal.

| Promise | What the manual now says |
|---|---|
| P8 | A group whose majority has restarted waits for other groups, even on sound disks. With two or three groups it needs every other one |
| P8 | A group no longer elects by itself on one undamaged disk. A node that starts alone refuses every call until it learns which keys are revoked |
| P8, P4 | A sound token is `unavailable` if no group that answers ran at its time. It may get `bad_token` after 1,024 outages, or after a group's removal |
| P8, P10 | A group of one refuses `cx.now()` after its start, until most clocks agree |
| Clocks | `promises.md` still says that no other promise depends on a clock. But refusing a forgotten token needs right clocks, and a group whose clocks were ahead refuses sound tokens while it is cut off |
| Watches | A node takes 14,336 streams, down from 16,384 |
| Cursors | A cursor is refused in another direction, at another key, and by an index that another jar has added again |
| Proofs | One with a cursor reveals its index's key. Some proofs of earlier releases need `--allow-incomplete` |
| Erasing | Erased values stay in an archive for as long as it reaches back |
| Keys | A revocation may leave its key's deployment half done |
| Removing a group | Once any group has lost updates, every group must run to be removed |
| Final backups | The stopped cluster refuses reads and watches |
| Inputs | Unknown parameters, numbers that would be rounded, scans in another order of UUIDs, tokens with `cnf`, too short an `idempotency_ms`, and a CSV export of half a surrogate pair are refused |
