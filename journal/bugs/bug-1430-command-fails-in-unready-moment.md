# 1430: A command failed if no node was ready at that very moment

Found by `PrepareTest` and `StalledUpdatesTest`, in a run of CI on a crowded machine.

## How it showed

Each waited for its nodes to be ready, and its `deploy` then said that none was.

## Cause

A starved node is unready for a moment, and commands looked only once.

## Fix

While some node answers, a command looks up to 25 times, 200 ms apart.

## Test

`AdminClientTest.aCommandOutwaitsAMomentInWhichNoNodeIsReady` failed without the fix, and passes with it.

## Cost

A command takes 5 s longer to fail on a cluster that runs and is not ready.
