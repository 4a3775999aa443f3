# 3903: A lost token was taken if the clocks went back with the disks

Found by the author of the fix of bug 1164 (a model). A tester of old disks (a model) proposed to name the start in each token.

## How it showed

All disks were put back, and the wall clocks with them. Once the new history had passed a lost update's stamp, a token that had seen it was taken, and read a state without it (P4). The script is `lost-token-passes-when-clocks-go-back`.

## Cause

A token was only a frame, and the two histories had used the same frames.

## Fix

From cluster version 7 on, a read's token also has the name of the first group's history, which each leader draws anew, and how lately a block of that name had changed the group (`TokenName`).
A node takes a token with the name that it last heard. For another, it asks that group once for its last 64 names, and refuses a token whose name the group never had, or had given up by then.

An update's token has no name, so it is still taken (`updates-lost-token-passes-when-clocks-go-back`). [The options, and what is left](../forgotten-histories.md#names-in-tokens), are with the design.

## Test

`OldClusterTest.soIsOneWhoseTimeTheClocksGoThroughAgain` and `alsoIfTheCopiesAreOfRunningDisks`, in five shapes. `p8ATokenThatNamesASilentGroupHoldsNoOtherUp` and `aTrueTokenOutlivesMoreNamesThanAGroupTells` have the other side.

## Cost

A token has a second version, of the same length, so clients of every release pass it on. Its MAC has 80 bits, where it had 120. Two nodes' reads may give two texts for one frame.
A call whose token has a name that its node has not heard waits for the first group, for at most 200 ms. While that group is silent, further such calls do not wait. To check a token and compare its name takes 57 ns in a loop on busy cores, where it took 51, of a page's 15 µs.
