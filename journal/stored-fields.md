# Running code knows every stored field

## The problem

Up to 0.3.0 a jar could run without a field that was stored, as after a rollback, and its updates carried that field along. To do so
they had to tell which new record stood for which old one. About 30 bugs came of that, and [10](bugs/bug-010-rollback-drops-field.md),
[379](bugs/bug-379-zeroed-field-outlives-second-rollback.md) and [405](bugs/bug-405-changed-rows-mispaired.md) stayed open. The question has no answer:
old code is the same for a change of mail, which must keep a credit, as for a new user, which must not.

## The options

| Option | Against it |
|---|---|
| More rules for matching | Each of the last ones caused the next bug |
| Keep unknown fields with their row and path, and refuse more updates | A new user in the old one's row still gets the credit |
| Refuse every update of a row with an unknown field | The rollback is accepted, and then nothing works |
| **Refuse the jar, unless `--erase` names the field** | An urgent rollback needs a build: the old logic with the new record. There the compiler asks what no matching could |

The check of stored data and its fence already did this for enum constants. So the guesses about renames and about a field's
former type went too: such a field is just one that the jar lacks.

## How a field is erased

| Option | Against it |
|---|---|
| Sweep before the activation | The old code goes on writing the field, and a deployment that fails has destroyed data |
| Give a returning field a new tag | Codecs would depend on the state, and the data would never go |
| Sweep afterwards, and let the name return once all groups have finished | It needs more rounds, and a node that lives to drive them. A receiver may still hold a copy of a message that its sender has swept |
| **Keep each erasure until its field returns, and check the data then** | The list only grows, by one entry for each field and table or handler |

So safety rests on the check that every deployment passes, and not on the sweep. The sweep only removes data, and each group does it alone.

- **The owner** is the activation's block. It alone writes `Erasures`, and begins the `Sweep`.
- **A crash** before it has erased nothing. After it, the sweep's place is a row that changes in the same blocks as the rows it rewrites.
- **An erasure names places in a type,** and not a class or a bare tag. Classes may be renamed, and `Till.credit` has the tag of `User.credit`.
- **Queues are not rewritten.** A receiver drops the field as it handles a message. It does not while it has agreed to a release that it has yet to
  activate, since the sender may run that one, with the field back and a new value in it. The message waits then.
- **A field returns only once all groups have erased it.** The groups compare that [in the first round](bugs/bug-530-half-erased-field-returns.md).
- **Moves and reshardings wait for the sweep,** since they would carry rows behind it.
- **A verdict holds for one set of erased names.** Otherwise a try with `--erase` would vouch for a try without. At first a try raised
  the release's one fence anew if the names differed, and a random seed had two tries do that to each other for 30 s. Each now has its own.
- **A name is judged by types, and not by data.** A command that is refused because a field happens to be empty could not be repeated.

Every update also looks for unknown fields in its message and in the rows that it reads or replaces (`KnownFields`). That is the rule's
assertion, and what protects the data of earlier releases until a deployment has checked it. The first deployment reads all of it, even if no type changes.

An old update is also refused an answer with a new field, since it could store a copy and have the original deleted. That costs
availability while the groups switch, or until a deployment that was cut short is repeated.

## Figures

Single runs on one node with a heap of 2 GiB, on a busy machine, with one client logging users in. Each row has three small fields.

| | 1,000 rows | 3 million |
|---|--:|--:|
| The refusal | 0.09 s | 3.7 s |
| `--erase`, with its check and its sweep | 0.12 s | 18.7 s |
| The field's return | 0.07 s | 3.9 s |
| A login before: median, 99th percentile | 5.0, 7.1 ms | 5.0, 6.4 ms |
| A login during `--erase` | 5.0, 33 ms | 5.2, 21 ms |

No login failed.

## What checks it

`StoredFieldsTest` has a scenario for each rule, and `FieldBugs` plants bugs in them. The random seeds' wallets roll back with and without `--erase`, and
hold every amount to be there unless it was erased, and gone if it was. While a field returns they grant every 3 ms, so that a message meets
old code: a handler planted to drop the field failed 1 seed of 250.
The entries of the bugs in matching name classes, tests and scripts
that went with it. Commit `0b03404d` has them.
