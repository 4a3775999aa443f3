# Codes on rejections

A client could tell "sold out" from "not allowed" only by matching a message that was written for people.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where does the code go over HTTP? | In `rejection_code`, beside `rejected` | In `code`, it would break clients that test for `rejected`, and a service could pose as `overloaded` |
| How is it stored? | Under a new number for the kind of failure, 63, before the message. Stored failures are valid as they are | As a prefix of the message, a user's text could pose as a code |
| How does a callback get it? | After a colon in `Outcome.Failed.code`, with two methods to take it apart | A third field would break record patterns, and change the type of every table that stores an `Outcome` |

`RejectionCodeTest` follows a code through reads, atomic updates and callbacks. The script `clients/rejection-codes` follows it through both clients, and a retry after a restart.
