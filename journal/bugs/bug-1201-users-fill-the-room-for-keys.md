# Bug 1201: three users could stop a service's updates for ten minutes

Users shared their service's room for idempotency keys with programs. With a heap of 128 MiB, three users within their rate filled it in 4.2 s, by 344 updates with replies of 60 KB. A program's next keyed update was refused.

## Fix

`KeyRoom` treats users as it treats services: whoever holds the most is refused first. One user may hold a thirty-second of what users may still take, and all users stop at about 70% of the room. A user's bars are counted apart, so that their refusals can still be settled.

A lower rate would not do, since it counts calls and not bytes. Exact counts would need a stored row for each user. So the leader estimates them in memory of a fixed size, in `UserKeyBytes`, and a new leader starts from zero. The limit on all users rests on the stored keys.

## Test

The script `users/few-users-fill-key-room` fails without the fix. `IdempotencyKeysTest` checks the limits on one user's keys and on all users'.
