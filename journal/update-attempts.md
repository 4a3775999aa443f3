# Named states for an update's tries

## The problem

`UpdateAttempt` had 687 lines and 20 mutable fields. What a try waited for had to be worked out from a set and two nullable fields, and
nothing checked that they agreed. Pipelining and parallel execution must change this class.

## The split

| Class | Its job |
|---|---|
| `UpdateAttempt` | Runs the update, and decides when a try has lost |
| `Try` | The calls at one frame. It is `RUNNABLE`, `AWAITING_ANSWERS`, `AWAITING_ORDER` or `REFUSED` |
| `AnsweredRun` | What one run has used and lacks |
| `TryMemory` | A try's share of the leader's backlog |
| `Claims`, `Yielding` | What an update claims once it has lost, and how long it lets others' claims go first |

A try asserts each change of state, that it has open questions exactly while it awaits answers, that no question is answered twice, and
that the update runs only while it is runnable.

The state belongs to the try and not to the attempt, because an abandoned try still gets its answers, and must give their memory back.
Retracing a timed-out handler's calls stays in `Rounds`. Moving it to the handlers' side was not tried, since guesses are charged to the try's budget.

## The check

Seeds 1 to 120 of the simulator had the same trace hashes before and after.
