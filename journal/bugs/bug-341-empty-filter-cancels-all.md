# Bug 341: `timers cancel --all --to ""` cancelled every timer

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

An empty `--to` or `--from`, as from an unset shell variable, cancelled all timers. `--to bank.` and `--to .pay` dropped half of the filter.

## Cause

A query takes an empty name for any, and the command passed on what was typed.

## Fix

`timers cancel` and `timers list` refuse an empty name. `key add --services`, `messages skip` and `drop` were tried with one, and already
refuse it, as does the code of `messages drop` and `retry`.

## Test

`TimersCommandTest.anEmptyNameDoesNotStandForAll`, seen to fail without the fix.

## Scripts

`empty-filter-cancels-all` passes, also with `CONTROL=1`.

## Cost

None.
