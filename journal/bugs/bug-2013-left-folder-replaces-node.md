# 2013: The folder that a cluster had left gave a new node retired keys

Found by the tester of the operator's tools (a model).

## How it showed

A cluster was copied to another folder, and rotated its authority there. With its nodes stopped, `replace --force` succeeded in the first
folder, and the new node served under the retired authority.

## Cause

The check that a folder has the latest keys passed if no node answered. [Bug 1884](bug-1884-left-folder-renames-certificates.md) was the same
mistake in another command.

## Fix

Every command that gives a folder's keys to a node now uses one rule: only a node that answers, or `--latest-keys`, vouches for them.

## Test

`EndedAccessTest.norDoesAReplacementTakeItsWordThatItHasTheLatestKeys` failed without the fix, and passes with it. The script is
`left-folder-replaces-node`.

## Cost

With no node up, `replace` needs the flag. That is also so for a reader with no vote, which needs no `--force`.
