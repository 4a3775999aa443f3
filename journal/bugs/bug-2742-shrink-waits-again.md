# Bug 2742: a shrink waits for old reads again under each new controller

Open. Found by random seed 1248 at `62ba3239`. It costs only time.

## Cause

Before the majority gets smaller, the controller waits about 10 s for the reads that began before the wish. `Dating` keeps the start of that wait in memory.
A shrink from 5 replicas to 1 took the vote from the first group's leader, so its successor waited again, and the run's 30 s were over.

## Options

None was built. To store that time in the `Change` row would fix it. To skip the wait once a step is agreed is unsafe, since that step may be an earlier wish's.
