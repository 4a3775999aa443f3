# Bug 241: behind the nginx file of 0.2.0, every refused update was `outcome_unknown`

- **Found by** the tester of the fixes to proxies (a model). The fix of bug 56 caused it.
- **How it showed.** Through a proxy that never resends, `bad_request`, `not_found` and `unauthorized` reached programs as `outcome_unknown`, which
  no repeat could settle.
- **Cause.** The clients guessed at a proxy from a refusal's headers, and doubted every one that did not say that it had tried once.
- **Fix.** A refusal that comes through a proxy is [settled](../settling-refusals.md), and then reported as it is. A wrong key is found before any
  update is sent.
- **Test.** `ResendingGatewayTest` and `gateway.test.ts` hold the rule. The script `old-nginx-file-hides-refusals` showed the bug, and passes.
- **Cost.** Such a refusal takes one more request, and a block.
