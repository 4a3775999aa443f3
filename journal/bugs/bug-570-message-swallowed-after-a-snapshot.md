# Bug 570: a new message could still be taken for an old one

Named by the author of [messages' names](../message-names.md), and shown in the simulator by their tester (a model).

## How it showed

An acknowledged message never ran and was not kept, in two cases. Its sender was put back with its memory, and so kept its run. Or the copy of
its disks was older than the 16 runs that a channel lists, and the clocks were back too.

## Cause

A receiver acknowledged every name that it seemed to have handled, and the sender forgot the message on that word.

## Fix

A name also has a digest: 8 bytes of SHA-256 over the message, its stamp, and the name before it.

1. A receiver answers a message that it seems to have handled with two names that it surely has: the last one, and the last of that message's run.
2. The sender forgets messages only up to a name that it keeps, digest included. With no lost history it keeps the first of the two, or has forgotten it.
3. Otherwise, once its certified state is as late as the answer, it **disowns** the receiver's last message. A deposed leader never gets that far.
4. The receiver then goes on from the sender's first message. It runs those whose names are new, and keeps the others as failed, since they **may have run**.

A message in doubt loses its callback, which would take the failure to mean that the handler has not run. Steps 1 to 3 store nothing, and are repeated
after a crash. The 16 runs and the clock now decide only whether a message runs by itself or waits for the operator.

| Option | Why not |
|---|---|
| Remember every run | It grows with every election on every channel, and does not help a machine that keeps its run |
| Draw a new run when the clock jumps | A resumed machine may post before it sees any jump |
| Run the messages in doubt | Those that waited in the copy would run twice |

Only the fix was built.

## What no rule can do

**Decide every message in doubt.** A copy may hold any message that the receiver has ever handled, and may go on with any other. To tell the two apart
for all copies, the receiver must remember something of every message, which has no bound. A clock does not help, since it can go back with the copy. So
a receiver with bounded memory must sometimes run a message twice, lose it, or refuse it. This one refuses.

**Notice a history that repeats itself exactly.** A machine that is put back with its memory has the same random numbers. If it then posts the same
letter at the same stamp after the same messages, it sends the very bytes that a resend would, and both ends are in the states that a lost
acknowledgement leaves. No rule can refuse the one and not the other. The sender then remembers one such message, and the receiver has run it once.

A second reader (a model) has checked both arguments.

## Test

Three cases of `OldDisksTest`: `aMessageIsKeptIf…` and two `soIsOne…`, which get a machine with its memory from a second cluster of the same seed. All failed before.
Two more show that an honest queue of 20 runs, and a copy of a stopped group, put no message in doubt. `HistoryBugs` has four bugs for the rule.
No real virtual machine was put back.

## Cost

A message takes 16 more bytes and one hash, and a channel's rows 8 more bytes for each run. Messages that waited in a copy of a *running* group and
had run since were skipped before, and are now kept as failed.
