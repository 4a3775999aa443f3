# A stale file gives no rights, and no merge chooses

## The problem

A tester of client keys (a model) showed four ways in which an old copy of `cluster.toml` gave access or kept it: bugs [3330](bugs/bug-3330-renamed-secret-outlives-revocation.md),
[3331](bugs/bug-3331-old-file-revives-jwks.md), [3131](bugs/bug-3131-second-key-for-the-same-users.md) and [3332](bugs/bug-3332-deleted-table-spares-key.md). Hosts' files are nearly always old, since no command copies them.
Every text went straight into the merge, which knows no order of time, and settled what was left by the alphabet.

## The rules

1. **A file is judged before it is merged,** by the node that reads it and by the command that holds it. If the cluster has changed any key since the notes were written, edits by hand only take away (`KeyFile.offeredTo`).
   A new admin key is the exception, since no command works once the last is lost.
2. **What a command wrote is judged key by key** (`Admission`), so that two operators can add different keys at once. It is left out if the secret has ended, if another name has the credential, or if the name has a secret that the file does not know.
3. **A node judges only once it is vouched for.** Until then an edit counts on that node alone, which takes no call, and only its revocations spread.
4. **A secret ends under every name.** Its mark joins `replaced`. A rename leaves no such mark, so a revocation outlasts a rename in either order.
5. **What still meets in a merge has no winner** (`Keyring.tables`). Two names with one credential, or one name with two JWKS, count for nothing, and `status` and `key check` say so. Of two rotations, neither's new secret counts.

## Options

| Option | Verdict |
|---|---|
| A new kind of note for a secret's end, from version 7 | It would not protect before `upgrade`. 0.6.0 already carries every entry of `replaced`, and ignores those that name no grant |
| Any revocation of a mark ends it under every name | A rename by 0.6.0 left the same entry as a revocation, so keys that were renamed would stop at the upgrade |
| Judge edits by hand key by key | It is safe, and refuses less. But one rule for the file is easier to tell an operator, and is the one that `apply` has |
| Only a file's first edit gives | It would delete most of `secondEdit`. But a second save in a development cluster's folder would be refused, so a text is current if the cluster has just the keys of the last one |
| Keep both rivals until an operator chooses | A file cannot hold two tables for one issuer. So the next command ends both, and `key add` is the choice |

`Keyring.and` and its bytes are as in 0.6.0, so nothing waits for version 7. Until its last 0.6.0 node has gone, a cluster still takes what such a node reads in its own file.

## What the seeds found

`KeyRun` now renames keys and changes their JWKS. Each of these failed under my first rules, in at most 4 of 3,000 seeds.

- A revocation also ends a name's newer secrets, without listing them, and one of those came back under another name. The node that sees such an end now marks the secret.
- A key that had been refused could not be added again, since its new grant had the id of the one that had ended.
- An issuer whose grant had ended was revived by a narrowing, or blocked the next issuer.

The judge now allows an edit that never counted to count later in a current file, and a disputed key to count once its rival is revoked. Neither is given back.

## What stays

- A command that reaches no node notes the edits by hand in its folder, which rule 2 then judges in the place of rule 1.
- An old file in which a secret or an issuer is replaced ends the old one, and does not give the new. The key is then out until `key add`.
- A cluster in which 0.6.0 chose between two JWKS still holds both grants, and this release refuses that key. To avoid that, change any of its rights with 0.6.0's `apply` first.
