# Bug 241: behind the nginx file of 0.2.0, every refused update was `outcome_unknown`

- **Found by** the tester of the fixes to proxies (a model). The fix of bug 56 caused it.
- **How it showed.** Through a proxy that never resends, `bad_request`, `not_found` and `unauthorized` reached programs as `outcome_unknown`, which
  no repeat could settle.
- **Cause.** The clients guessed at a proxy from a refusal's headers, and doubted every one that did not say that it had tried once.
- **Fix.** The guess is gone, with the header that nodes sent for it. Only a `Stillframe-Tries` that lists several tries raises doubt. An
  `unauthorized` from a second try is byte for byte that of a first, so no client can tell them apart unless the proxy says.
- **Test.** `ResendingGatewayTest.aGatewayThatListsNoTriesHidesNoRefusal` and `gateway.test.ts` hold the rule. The first was seen to fail with
  a client that takes a `Date` for a proxy's sign. The script `old-nginx-file-hides-refusals` failed before the fix, and passes.
- **Cost.** Bug 56 remains behind a proxy that resends without that header.
