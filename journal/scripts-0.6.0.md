# The system scripts before 0.6.0

619 of the 688 scripts ran. 580 passed at once, 6 showed their open bug, 1 did not show it, and 32 failed. None showed a new loss. They found three bugs, of which one changed who a caller is.

Ten or more ran at once on 12 cores, beside other work, and for 25 minutes beside CI. The cores were saturated throughout, so these runs say little about time. The nodes had the caches of `stillframe prepare`.

| Code | Folders | Ran |
|---|---|--:|
| `2a449030` | `p1-*`, `p2`, `p4`, `p6`, `p9`, `p10`, `p12`, `p13`, `p15`, `p16`, `users`, `indexes` | 396 |
| `a98d55f8` | `operators` | 67 |
| `8f9fe1c1` | `old-releases` | 64 |
| `71875248` | `clients`, 19 of 27 in `shared-nodes`, and 17 of 29 in `p8-independence`. | 92 |

`memory` and `p11-overload` ran [afterwards](#afterwards). **The rest of those two folders was not run.** The first three rows were not repeated on the final code.

## Bugs

| | What happened | Cause | Script, and state |
|--:|---|---|---|
| 3131 | **A wrong caller.** `key add` with the issuer and audience of a live key revoked that key and took its place, so every user became another caller | Only the reader of `cluster.toml` refused it, and keys are now merged before the file is written | `tokens-and-rotation`. Fixed, with a test in `ClientKeysTest` |
| 3130 | A key for one service got `unavailable` when it retried or loaded at a shard that a merge had removed | The leader's check of the key knew only the present shards | `limited-key-fails-at-merged-shard`. Fixed, with a test in `RevokedKeysTest` |
| 3132 | If a result's map has two keys that are equal by their own `equals`, the test kit keeps one, where the Java client now throws | The client's new check is not in the kit. No fix was tried | `testkit-refuses-map-of-equal-keys`. Open |

`stray-rows-go-home` failed since the manual had lost the example that it compiles. It passes now that the example is back.

## Empty input

With jq 1.6, `jq -e` passes on empty input, as from a node that is down (bug 2981). Several hundred lines used it, and not 65. A function `jq` in `lib/repro.sh` now fails then, and all these runs had it.
Only `stale-survivor-hides-leap-from-replace` turned out to rely on it. The manual's loop for a rolling restart had the same flaw, and was mended.

## Scripts that changed

Each passes, except where its row says otherwise. `CONTROL=1` was not run.

| Scripts | Why | The change |
|---|---|---|
| `gateways-key-denies-commit`, `resending-proxy-denies-commit`, `unlisted-resend-denies-commit` | Nodes pass keys on, so none lacked the key. The last two passed without meeting a refusal | The proxy gives the second node an unknown key. Those two now need a refusal |
| `follower-stuck-on-one-row`, `-slow-link`, `-slow-peer`, `-wide-text`, `followers-end-nodes` | A bare token makes a follower read the table anew. The first failed, and the rest no longer followed changes | Their positions name the table |
| `repeated-replace-ousts-rivals-node`, `resumed-change-ousts-rivals-node` | A killed `replace` has reached a node, so the rival's copy is out of date | The rival must be warned, and then runs its command again |
| `later-command-prolongs-retired-key` | Probably the kill came before the command had written the file that checks the proofs | The kill waits for that too |
| `stale-survivor-hides-leap-from-replace` | It sent an update to the node that it had killed | It asks one that runs |
| `messages-wait-through-many-leaders` | A group of one that starts alone refuses `cx.now()` | The caller passes the time |
| `layout-survives-kills` | It waited for a file that the controller has made needless. Another run ended earlier, when its first proof missed its deadline | That moment is gone, so it has 8 kills for 10 |
| `testkit-refuses-map-of-equal-keys` | The client throws, which ended its set-up | It compares that with the kit's result, and shows bug 3132 |
| `cluster-looks-after-itself` | Its limits had been eased to more than a repair takes | They are back |
| `stamp-leap-shows-in-now`, `watch-survives-changes` | A check passed on no input | It needs some. Only the second was run so |

## Failures that look like busy cores

These failed, and later passed unchanged on cores that were still shared. That does not prove that the load was the cause.

| Scripts | The failure |
|---|---|
| `merge-strands-timers`, `half-dropped-timers-move-away`, `timers-miss-new-group`, `small-step-turns-time-back` | The set-up was too slow for its own deadline or count |
| `old-proof-of-refused-read`, `stranded-timers-overtaken` | The set-up failed on the old release, before any new code ran |
| `failover-in-doubt-fires-timers` | A restarted node did not lead again within 30 s |
| `frozen-voter-slows-timers` | It took 27 s of 15, and then 13 s |
| `own-outcomes-fill-their-group` | Twice no callback had run after 25 s, though the queue moved. 0.5.0 failed in the same way on those cores |
| `stalled-inboxes-stop-updates` | Twice one of ten deletes was `overloaded` |
| `busy-group-refuses-others-reads` | 114 of 1,501 reads were `overloaded`, and then none |
| `rejoin-and-deployment-wait-for-each-other` | Twice the set-up saw a leader, and none just afterwards. No row was lent in any of the three runs, so its pass shows little |
| `drain-cuts-upload` | Both clients lacked an answer of 200. Four runs that printed the replies passed, so the cause is not known |
| `watch-survives-changes` | The stalled client did not show the sum within 10 s. The script may have failed to read that sum. The cause is not known |
| `transfers-through-faults` | Twice a transfer was `overloaded` 20 times in a row, which ends the script before it checks the balances |
| `leading-node-fails` | An update was `overloaded` |
| `upgrade-with-no-pause` | Twice the load ended too soon, and once a proof missed its deadline. With `LOAD_S=540` no call failed, and none of 56,628 pages was wrong |

## Failures that were not cleared

| Script | The failure |
|---|---|
| `killed-at-each-step-of-conversion` | It ran out of its 900 s, with every step so far right |
| `damaged-index-is-mended` | 0.4.0 did not lose the entry that the set-up needs |
| `slow-backup-fills-the-disk` | The set-up's backup was not given up, as in [0.5.0's run](fixes-0.5.0.md#the-fourth-landing) |

## Reproductions from outside the project

Of the 34 that the project has no copy of, the 23 that play no load ran on `8f9fe1c1`, and 21 passed. `tenant-index-scan-needs-every-group` passes once its index is declared `local()`.
In `stripped-token-gives-older-answer`, a gateway drops the `Stillframe-` headers. The client now ends the first update in `outcome_unknown`, so the script never reaches its reads.
That check is stricter than the script expects, and gives no wrong answer, so it stays.

## Afterwards

`damaged-index-is-mended` and `stamp-leap-shows-in-now` passed in one more run each, and `slow-backup-fills-the-disk` failed its set-up again.
[A second reader](changed-checks.md#a-third-reading-before-the-release) found `layout-survives-kills` eased, so it has ten kills again. It then failed in its one run, before it came to the restored moment (bug 3252).
`killed-at-each-step-of-conversion` passed in 881 s.

`memory` and `p11-overload` then ran on `cee5240e`, six at a time, and 39 of their 49 scripts passed. Six are of open bugs, of which three showed theirs. In `long-scans-starve-updates`, 228 of 1,500 updates were `overloaded`.
`client-overload-leaves-doubt` and `scan-burst` failed their set-up, and `state-of-ten-heaps` ran out of the 400 s that it was given. None of those four was traced.
