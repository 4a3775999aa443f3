# Ending a jam of queues

## The problem

Messages whose handlers waited for room could hold all of the queues' room, and then nothing ran. With 64 MiB for about 200 MB, the scripts of
[bug 300](bugs/bug-300-swollen-queues-wait-for-good.md) and [bug 320](bugs/bug-320-own-outcomes-fill-their-group.md) both stood still. In the first, the group also refused its own clients.

## The rule

Handlers stop at seven eighths of the room. When the queues that do not wait for room hold less than a step, the youngest waiting message may go beyond that, and
so may any that is sent later. So a chain runs to its end before another begins, and the extra room that it needs does not grow with the number of chains. A receiver
tells each sender its message's rank, so the rule holds across groups. Nothing is stored, and a new leader finds the jam again.

The disk's twelfth bounds the overdraft, and three quarters of that bound a long queue. It takes nothing from the eighth that is kept for replies.

## Options

| Option | Why not |
|---|---|
| Another reserve | Any handler can take it, and then the next in its chain stops. That was bugs 300 and 328 |
| An overdraft for any waiting message | The same: the first handlers of all chains use it up. It is planted in `SwellingQueuesTest` |
| Queues borrow the room that rows leave | Rows and queues would wait for each other again. In the scripts it would give 168 MiB, for 191 |
| Outcomes overtake requests | A callback would run before a message that its handler had sent to the same shard |

## What failed

A queue that moved by the overdraft stopped looking jammed, so its loan was taken back after each message, and 200 MB came at 0.7 MB/s. What is left of a loan now
stays, and a step is up to a quarter of the room. That gave 11 MB/s. Both are single runs on a shared machine.

## What no rule can do

A shard that asks itself for outcomes must hold all of them before the first callback runs. If they outgrow a sixteenth of the disk, its queue waits for an operator.
So do handlers that multiply messages round a ring, which get no overdraft.
