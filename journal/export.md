# Exporting tables at one frame

An analyst wants several tables at one frame, in files. A frame lasts 10 s, and a large table takes longer to read.

| Option | Why, or why not |
|---|---|
| Read every page with one token | It fails for any table that takes over 10 s |
| Pin a frame, as a backup does | A replica has one pin, which it gives up under many writes, and which dies with it. Pages would also need the borrowers' pinned states |
| Decode a backup | It copies every table, needs the admin key, and runs the application's code in the command |
| **Follow the tables onto disk, and choose the frame at the end** | Chosen, and the only one built. It rests on P9, which the simulator checks under every fault |

**The rule.** The frame is a fresh one, and no earlier than any page. A row's last change up to that frame stands, and a row with none is as its page had it. The changes are applied 32 MiB at a time, in one pass over the rows each.
A row is known by its shard and key, so after the frame a page is asked for again, which the cluster refuses if there has been a resharding.

CSV's columns come from the declared types, in a new field `columns` of each page. To take them from the rows would make a map look like a record, and put users' text into the header.

Two groups of 3 and the command shared four cores of a busy machine, under 16 writers of atomic updates. The command had a heap of 96 MiB. Each time is one run, includes the JVM's start, and had every row checked.

    CONTROL=1 ROWS=3000000 system-tests/src/test/scripts/run export-under-writes

| Rows | As JSON | Updates a second meanwhile | `jsonl` | `csv` | `verbatim_csv` |
|--:|--:|--:|--:|--:|--:|
| 1,000 | 128 KiB | 257 | 3.5 s | 3.2 s | 2.4 s |
| 100,000 | 11 MiB | 476 | 3.4 s | 2.9 s | 2.6 s |
| 3,000,000 | 342 MiB | 727 | 19 s | 23 s | 27 s |

A table that changes faster than one follower can take it cannot be exported. The command says so after three tries.
