# The promises, checked under faults for 0.6.0

A tester (a model that wrote none of the product) ran [the recorder](../system-tests/src/test/recorder/README.md), each seed once. No record showed a loss or a wrong answer,
beyond what `force-election` gives up. One run failed through the recorder's own mistake.

The runs had four cores of a busy machine, which were mostly saturated. The first two ran side by side. **So they say almost nothing about time** (P7's deadlines, P8 and P11),
and each had only a few faults. All had `NODE_OPTS=-XX:TieredStopAtLevel=1` and `--readers 3 --writers 3 --tellers 4 --watchers 4`.

## The records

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

## The promises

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

## After the work on speed and everyday trouble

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

## Weaker than in 0.5.0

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
