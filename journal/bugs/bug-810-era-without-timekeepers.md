# Bug 810: an era with no timekeepers ended the nodes that heard of it

## How it showed

In cold clusters on starved shared nodes, a node halted with "an era has 0 timekeepers". No release had this.

## Cause

A leader that is alone on a shared node may name an era of whatever processes have answered it within 250 ms. It counted on its own node, whose answer can be later than that.

## Fix

It names none until some process has answered, and `Canvass.pick` asserts that. The test is `SealsTest.aLeaderThatNotEvenItsSharedNodeAnswersNamesNoEra`.
