# Bug 2281: what a node did not understand, it ignored

## Cause

Each route picked out the parameters and headers that it knew. So `deploy?keep-callers=1` deployed a jar that broke callers, a follower's `Stillframe-Token` skipped changes, and a misspelt
`Stillframe-Consistency` gave an older answer. Of a repeated parameter the last counted, and a missing one had its least value, so `move` with no `to` moved a shard to g0.

## Fix

| Option | Why, or why not |
|---|---|
| Each route lists what it takes | The list and the code can disagree, and a new route can leave it out |
| **`Head` notes what a route reads, and refuses the rest** | A route gets its head only through `Head.route`, so it cannot forget |

A lane routes each form of head once, so a repeated call pays nothing. Only `Idempotency-Key` and headers that begin with `Stillframe-` are judged, since proxies add others.
The clients of 0.5.0 send a deadline with each request for a table, so that one is now obeyed.

## Test

`StrictRequestsTest`.
