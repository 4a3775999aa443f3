# Bug 950: an atomic update's timer was passed over

- **Found by** the tester of [atomic updates](../atomic-updates.md) (a model).
- **How it showed.** A shard had a backlog of timers for a group that was down. Its atomic updates set 100 timers for another addressee, all due at once. After 15 s only 31 had fired.
- **Cause.** An atomic update keeps the ids of its first run, and a timer took one of those. But a leader with a backlog finds new timers by their ids, which it takes to rise. So does a resharding's check of timers.
- **The rule now.** A timer's id is drawn in the run that commits.

| Option | Result |
|---|---|
| Tell both searches of each such timer | Two more paths, and the next use of that order would be wrong again |
| Search from the lowest id that is set aside | A handler that waits for a dead group would make every block read all newer timers |
| **Draw a timer's id anew in each run** | Chosen. An update that uses it as a key in another group may keep needing other rows. The manual says to use `cx.newId()` for that |

**Tests.** `p12-atomic/timer-behind-a-backlog` and `AtomicTimeTest` both failed before.
