# The client keys live in the cluster

**The problem.** Each host's `cluster.toml` said which keys its node took, so every change needed the file copied everywhere. Only `key revoke` left a
note. So a table that was deleted by hand was unknown to a leader that had restarted (bug 2107), and a node that was added from an old copy of the folder
got that copy's keys (2503). Self-repair starts nodes with nobody there to copy anything.

## The rule

What a node knows of the keys is one value, the `Keyring`, and two of them merge in any order: it is a state-based CRDT. Links carry it in the `Notice`, ahead of
any batch. Commands tell it to every node that they reach, and each node keeps it in `data/revocations.toml`.

| Part | How it ends | Two that did not know of each other |
|---|---|---|
| A name's credentials | By a revocation, which also ends those of that name that did not know of it, as in 0.5.0 | Both count, as in a rotation |
| A name's grants of rights | A later grant names the ids that it replaces | The key has only what both give |

[A stale file gives nothing](stale-keys.md), and no other conflict has a winner.

A file is one more copy. Its notes say what each table was when a command wrote it, so a table that differs is an edit, and a file that lacks a later key
is merely old. A grant's id is a hash of the edit, so one edit on many hosts is one grant. Commands edit the tables and go through the same code.

| After a crash | |
|---|---|
| Of a command | Its file has the change, and any node that it told spreads it. `key check` finishes it |
| Of a node, before it has recorded a change | The command has not succeeded. The node takes no key until a peer vouches for it, and that peer's notice has the change |

## Options

| Option | Verdict |
|---|---|
| A row of the first group, through the controller | `key revoke` must work without that group, and a forced election may take the row back. So it needs this merge anyway, as a second path |
| One version number for all keys, or for each | The higher would win, and an old file's narrowing would be lost, as would a revocation in a stale folder |
| Edits by hand stay on their node | An old file would give the right back, and another leader would still run the call |
| Refuse all that an edit by hand gives | 0.5.0's manual says to change a users' key by editing its table |
| An earlier release's file spreads its keys too | One forgotten host would give the whole cluster a key that was deleted by hand before the upgrade. Only `upgrade` adopts keys |
| The limits travel in the same way | Two limits have no safe meet, and a node takes them only at its start. They stay in the files. Adding nodes is refused from a copy with a limit that no node has |

## What the seeds found

`KeyRun` is part of every seed, and 30,000 seeds of it pass. It and `EditedKeysTest` catch the planted bugs (`-Dplanted='Keyring.*'`). It runs the rules without links, so the notice and the vouching are tested on real processes.

- **A second edit of one file** has the same notes as the first, so a node remembers what it last read. My first rule let any text that had not been replaced
  succeed the last. An old copy with a rival edit then gave rights back (32 of 3,000 seeds), and so did an old disk (22). Now only a text that is new to a vouched node does.
- **Going back to an earlier text** was missed the second time, since its grant had the same id (1 of 3,000).

## What testing found

| Bug | Cause | Cure |
|---|---|---|
| 2670 | 0.5.0 put new keys last, so a copy that was cut short before one revoked it for good | `upgrade` and the key commands move all keys ahead of the nodes, without which no file parses. A mark at the end would have broken files that people append to |
| 2671 | The end of an issuer that only an edit had named also ended the next one | The node adds the next one as knowing of that end |
| 2700 | `upgrade` in an old copy adopted its keys. Later keys ended, and one that was deleted by hand came back | It is refused if over half of the nodes have other keys. Asking all would let one forgotten host hold up the pause |
| 2701 | An edit that was undone by hand gave nothing back, in silence. It was also obeyed at its first reading | The node counts the last text's edits too |
| 2702 | A change of issuer left the same note as a revocation, and as the last such change. So the new issuer outlived a revocation from another copy, and one that was granted twice did not end | The note hashes the name's earlier notes. `KeyRun` now changes issuers too: 135 of 5,000 seeds failed before, and none of 4,000 after |

## Stale files

`StaleFile` asks every node at once, and waits 300 ms for the rest after the first answer. Only if one knows more does it run `Refresh`. It writes only if no other
command has changed the file meanwhile. `status` never writes, since scripts poll it beside a running change. `call` and `force-election` do not ask.
A file whose nodes have all left has nobody to ask (bug 2505), so `config --from` takes an address.

## What stays

- `KeyCheck` stays, since without a log only the nodes can confirm a change. `TomlEdit` and `TomlLayout` stay, since 0.5.0 promises that commands keep a file's comments. `ChangeLock` guards folders.
- A key command fails while any node is out of reach, though the change stands. That node may be running, and cut off.
- A revoked key's deployment may stay half done. Each group is sound, and another key can repeat it.
- A node that waits for `upgrade` with an old disk and an old file tells a revoked admin key its name, release and epoch, and that it waits (bug 1413). It has nobody to ask.
- A users' key ends if an edit by hand goes back to an earlier issuer or audience, since that looks like an old copy. The node says so, and `key add` gives it back.
- A node that hears of its first key for users from a peer loads the tokens' libraries on its consensus thread, once. That pause is not measured.
- The notes grow by about 60 bytes for each revocation, and are never pruned.
