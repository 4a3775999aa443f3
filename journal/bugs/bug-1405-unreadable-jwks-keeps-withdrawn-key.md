# 1405: An issuer's keys had no greatest age

Found by a tester of 0.4.0 (a model).

## How it showed

While the JWKS could not be read, a node went on taking new tokens of a withdrawn key.

## Cause

A failed read changed nothing, however long ago the last good one was.

## Fix

The keys end at the first failed read that comes an hour after the last good one. An edit of the client key does not renew them.

## Test

`UsersTest.keysThatCannotBeReadEndAfterAnHour` failed without the fix, and passes with it. It has a simulated clock. The script of that name moves a real node's clock. Its first form allowed only 100 s.

## Cost

Users get 503 once their issuer has been out of reach for an hour.
