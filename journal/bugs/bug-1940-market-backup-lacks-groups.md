# 1940: The market run waited for a backup of too few groups

Found by seed 28 of the market run at `c3cc8189`, and traced by a fixer (a model). It is a bug of the check.

## How it showed

The seed waited in vain for its closing backup.

## Cause

The only replicas of g1 and g2 were also readers, and still warmed up after a power cut. So the run asked only g0, and waited for all
three. The others were ready 1.5 s later. `stillframe backup` refuses at once in that state.

## Fix

A simulated backup that must finish first waits for a ready replica in every group, and fails the seed if none comes. The usual run's
final backup, and that of a restored cluster, had the same mistake.

## Test

With only this change, seed 28 passes at that commit. No seed is kept for it, since any change gives a seed another history.
`RestoresTest` asks for a backup while one group starts. It fails if the wait does not cover every group.

## Cost

None.
