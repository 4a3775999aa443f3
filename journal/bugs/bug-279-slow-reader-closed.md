# Bug 279: a client that kept reading a large reply slowly was closed as stalled

Found by the tester of the clients (a model).

## How it showed

A client read an answer of 8.5 MB at 20 KB/s, with no pause. The node closed after 30 s, and the reply ended at 3.9 MB.

## Cause

A node saw a reply move only when the kernel asked for more, which it does once a third of its buffer of 4 MB is free.

## Fix

While a reply seems to stand still, the node asks Linux once a second when it last sent data on that connection. Retransmissions do not count.
An earlier fix, `TCP_NOTSENT_LOWAT` at 256 KiB, caused [bug 296](bug-296-slower-reader-closed.md) and was undone.

## Test

`HttpServerTest.aClientThatTakesTooLittleForTheKernelToAskForMoreHasNotStalled`, seen to fail without the fix.

## Scripts

`slow-reader-closed` and `slower-reader-closed` pass, also with `CONTROL=1`. So do `mobile-readers-cut` and `sigterm-cuts-slow-reply`, whose controls were not run.

## Cost

One system call a second for each such connection. Without epoll nothing has changed.
