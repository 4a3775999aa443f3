# Bug 56: a committed update was reported as not made

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0, and the rollback by the tester of suspected losses (a model).
- **How it showed.** In four ways. The keyed retry of an update was refused after a rollback. The Java client said "the client is closed"
  of an update in doubt. `call` failed on an answer that it could not parse. And behind a proxy that resends, a second node refused what the
  first had committed.
- **Cause.** A node refused a retry by today's code before any leader had looked for its receipt. `close` waited for attempts, not for
  calls. `call` parsed with Jackson's default limits, and outside its handling of doubt. A verdict covers only a proxy's last try.
- **Fix.** Before a keyed update is refused for its name or argument, each group that could have run it is asked for its receipt (`Recall`,
  from cluster version 3). `close` waits for calls. `call` parses whatever a node writes, and is in doubt about anything else.
  Behind a proxy, both clients [settle](../settling-refusals.md) a refusal in the group's log before they report it.
- **Test.** `RetriesTest.aKeyedUpdateGetsItsFirstReplyThoughARollbackRefusesItsCall`,
  `StillframeClientTest.closingLetsAnUpdateInDoubtGoOnToItsAnswer` and `CallCommandTest.anAnswerIsPrintedWhateverKeysItsMapsHave`. Each
  failed without its fix. The scripts `retry-after-rollback`, `java-close-hides-doubt` and `call-fails-after-commit` pass. For the proxy,
  `ResendingGatewayTest` and `gateway.test.ts` failed without the fix, and `resending-proxy-denies-commit`,
  `unlisted-resend-denies-commit` and `late-try-runs-after-refusal` pass.
- **Cost.** Such a refusal takes a block in each of those groups, and is `unavailable` while one is down. `close` can take as long as the
  longest deadline.
