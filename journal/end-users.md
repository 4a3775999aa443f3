# End users

A key stood for a whole program, so a browser needed a gateway in front of the cluster. `OPTIONS` gave 405. [The manual](../docs/call/users.md) has the result.

## The rules

| Rule | Owner |
|---|---|
| A token is checked only where it arrives. From there on a user is the text of `Request.caller`, so no replica needs a clock or the issuer to compute the same | `Users`, `Audience` |
| A user reaches only a method that says so | `Arguments`, on each run, by the code that runs |
| Every other path refuses users unless it asks for them | `Access.caller` against `Access.principal` |
| Receipts and bars belong to a key's name and a subject, without claims | `Request.owner`, `Request.receiptKey` |
| A token that names an unknown key is refused for good only by a read of the JWKS that began after the key was first named | `Audience` |

A node stores nothing new. A crash loses its checked tokens, signing keys and counts, and users get `unavailable` there until it has read the JWKS again.

## How a service sees a user

| Option | Against it |
|---|---|
| A third case of `Caller` | Each exhaustive switch over it stops compiling |
| A second component of `Caller.Outside` | Record patterns stop compiling, and its JSON and text change |
| The user within `Outside.key`, read by `user()` (chosen) | `key()` is of no use for a user, and `user()` parses each time, for which it is charged |

The last also left requests, blocks and trails as they were. The text is ASCII, since UTF-8 turns every lone surrogate into one character, and would make two subjects one.

Programs share one space of idempotency keys, in which a second caller is refused. Among users, that would let one block another's key and learn that it was used. So each has a space of their own.

`Caller.User` is nested because the tutorial imports `dev.stillframe.api.*`, beside which a `User` of another imported package would be ambiguous.

`--test-issuer` signs tokens with a key in the cluster's folder, so that a tutorial needs no identity provider. Whoever reads that key can be any user, so it is never the default.

## The library

Nimbus JOSE+JWT 10.10 parses tokens and keys, matches them, and checks signatures and times. A thread of our own reads the JWKS, so that no lane can wait for it.
`UsersTest` checks what we rely on: the library refuses `alg: none`, unknown `crit` headers, repeated claims, 5,000 levels of nesting and an ECDSA signature of zeros, and ignores a key
in the token's header. We add a list of algorithms, a least size of RSA keys, an `exp` without leeway, and a bound on claims. EdDSA is left out, since it needs a second library.

## What failed

- A list of watches was charged to the rate one by one. A list longer than the burst emptied the bucket and was refused each time. It is now charged at once, and may run into debt.
- Editing a key, as to add an origin, dropped its signing keys, and so locked users out if the issuer was down. They now stay while its `jwks` does.
- `key check` said that all was well while no node could reach the issuer. It now lists such warnings, but does not fail, or an issuer's outage would fail the revoking of another key.
- Of 26 forms of a JWKS file as editors and people write them, 16 were read alike and 6 refused with a cause. In 4, a misspelt `use` dropped a key in silence.
  `key add` and the log now say how many of the listed keys count.

## Cost

One node with a heap of 1 GiB and its load shared 3 cores of a busy machine (AMD EPYC). Eight connections each sent 8 reads of one row at a time, and every answer was checked. The figures are the
process's CPU time for each call, in µs, after a warm-up. Old and new ran in turn.

| Caller | Calls | Three runs |
|---|---|---|
| A program, at `9cebafa2` | 1,000,000 | 6.4, 5.8, 5.9 |
| A program | 1,000,000 | 5.1, 5.8, 5.9 |
| A program, after the users | 1,000,000 | 5.1, 5.0, 5.8 |
| One user, with an origin | 500,000 | 6.8, 6.5, 5.6 |
| 20,000 users in turn | 300,000 | 13.8, 12.0, 12.5 |
| A new RS256 token each time | 10,000 | 107, 134, 164 |
| A new ES256 token each time | 2,000 | 680, 655, 605 |

A lane knows 512 forms of head, so with many users each head goes through the parser and each token is hashed. The last two rows include the node's idle work, since
they ran into the limit of a quarter of a lane. Without that limit, under 2,000 forged ES256 tokens a second would fill one.

## Checks

In `UserRun`, users and a program send equal arguments, keys and watches through faults, moves and reshardings. It catches the seven bugs of `UserBugs`. The scripts in `users` run real nodes against
an issuer that shares no code with them, with TLS if `TLS=1`.
