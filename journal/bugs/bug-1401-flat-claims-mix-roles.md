# 1401: Tokens with different claims looked alike

Found by a tester of 0.4.0 (a model).

## How it showed

The admins of A and of B both had `orgs.id` [A, B] and `orgs.role` [admin]. A claim named `app.role` equalled the member `role` of
`app`.

## Cause

Names were joined with a dot that was not escaped, and the objects of a list were poured into shared lists.

## Fix

`ClaimName` gives each path a name of its own, which `ClaimNameTest` checks by reading names back. A member of a list's objects is
shown only if each object has exactly one value for it. `key token --claim` nests a dotted name, so the service sees it as it was
typed.

## Test

Each of `aDotInANameIsNotTheDotOfAMember` and `aListsObjectsGiveOnlyValuesThatLineUp` in `UsersTest` failed without the fix, and
passes with it. The script is `flat-claims-mix-roles`.

## Cost

A service that asks for a claim with a dot in its own name must escape the dot. Members that do not line up are no longer shown.
