# Bug 961: one overlong request made a client take a node for a proxy

## Cause

A node that cannot read a request's head does not see its [ticket](../tickets.md), and gives no next one. Both clients took that for a proxy, and used no tickets there for ten minutes.
Every update to a group with no leader then ended as `outcome_unknown`.

## Fix

Of a node's own refusals of an update with a ticket, only status 421 shows a proxy. The refusal of the unread request is still settled, since no ticket covers it.

## Test

`NoLeaderTest` and `no-leader.test.ts`.
