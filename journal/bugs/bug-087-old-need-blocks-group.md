# Bug 87: A follower waited for ever for a state that only its dead leader had

Found by the tester of suspected losses on disks (a model).

## How it showed

One follower was copying the state when the other two lost power, and the leader its disk. With all three running again, the
group could not commit until that follower was restarted.

## Cause

`Applier` kept the greatest height that any leader had said it needed. The new leader's log reached further back, but it had
no state so late, and could certify none without this follower.

## Fix

A need belongs to its term. A new leader's replaces it, and with no copy under way it is forgotten until the new leader
names one. A follower that had let go of its own state to make room then reads that from its disk again.

## Test

`LostSourceTest`, with and without the state let go. All three cases were seen to fail without the fix.

## Scripts

`old-need-blocks-group` passes, with an update after 9 s, and so does its control.

## Cost

After a change of leader, a follower with a large state may read it from disk and then let go of it again.
