# Pledges: a token page need not hear from a late group

## The problem

A token does not say whose updates its holder has seen. A group that has given no word for the token's frame may be stamping updates alone, below others that were acknowledged earlier.
So while any group was late, every page with a new token was run as a fresh read, which takes a round and a further block. Among 120 groups, one is always late.

## What was considered

| Option | |
|---|---|
| Name the era in the token | Unsound. A client with calls in parallel keeps only the highest token |
| Make fresh reads cheaper, by words that need an echo and no block | A further exchange among all groups for each round, for as long as one is late |
| Promise stamps ahead, keep the era in the log, and leap beyond the promise at a change of era | A stored format, and each leap moves every cluster clock and voids all anchors |
| Promise a fixed 750 ms ahead, and wait it out | The loss of all timekeepers would pause every group for 750 ms in place of about 270 |
| **Promise 250 ms beyond the group's own lateness, and wait it out** | Naming a new era takes about that long anyway. Only a late group promises much |

## The rule

A word's *pledge* says that all of its group's work up to some later stamp follows a round of the word's era. That is all that the [proof](register.md) needs of a
group which a read does not touch. `Pledge` and `OrderGate` own it.

| Case | How the pledge is kept |
|---|---|
| The leader moves to another era | Until the pledge ends, work follows a round of both. If the old one is silent, work waits, and is then stamped above the pledge |
| It goes alone | The same wait, which is over by then |
| It crashes | Nothing is stored. A pledge reaches at most 900 ms beyond a seal, and a spell makes none in its first 1.5 s. So any word of the last 1.5 s tells the next leader the only era that can be pledged |
| The next leader knows no such word, or cannot reach that era | It stamps no work within 900 ms of the last block. A restart takes longer anyway |
| A group is added | Readers of the pledge may not know of it. Operators' commands and their steps wait for the pledge's end, and calls do not. Holding all work paused updates for 252 ms |

All of these are distances between stamps. A clock only says when to stop waiting, so P3 assumes nothing more.

## What it gains

With `stillframe simulate bystanders`, these are the p50 and p99 in ms of token pages that do not touch the troubled group. Each fault lasts 5 s.

| Trouble | Before | With pledges | And relays that leave a late group out |
|---|--:|--:|--:|
| All that it sends is 600 ms late | 11.3, 21.8 | 4.8, 22.6 | 2.0, 15.1 |
| Its own links take 150 ms | 10.7, 21.1 | 4.9, 18.7 | 2.1, 11.5 |

The last column also has [earlier rounds](rounds-before-the-tick.md). With no fault, such pages take 1.9 and 3.7 ms.

## What remains

- The p99 over 5 s is still more than 5 ms above that. As a group falls behind, pages wait 10 ms before they leave it out. And its first late words have pledged too little, by the rule for about a second.
- A group that loses its leader and most timekeepers together pauses for 900 ms.
