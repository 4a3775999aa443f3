# Bug 56: a committed update was reported as not made

- **Found by** the tester of the clients and HTTP (a model), on 0.2.0, and the rollback by the tester of suspected losses (a model).
- **How it showed.** In four ways. The keyed retry of an update was refused after a rollback. The Java client said "the client is closed"
  of an update in doubt. `call` failed on an answer that it could not parse. And behind a proxy that resends, a second node refused what the
  first had committed.
- **Cause.** A node refused a retry by today's code before any leader had looked for its receipt. `close` waited for attempts, not for
  calls. `call` parsed with Jackson's default limits, and outside its handling of doubt. A verdict covers only a proxy's last try.
- **Fix.** Before a keyed update is refused for its name or argument, each group that could have run it is asked for its receipt (`Recall`,
  from cluster version 3). `close` waits for calls. `call` parses whatever a node writes, and is in doubt about anything else.
  A proxy that resends must list its tries in `Stillframe-Tries`, as the manual's nginx file does. After several, both clients take an
  update's refusal for `outcome_unknown`, unless it has a token. **Behind a proxy that resends and does not say so, the bug remains.** To
  doubt every proxy was tried, and caused [bug 241](bug-241-old-proxy-hides-refusals.md).
- **Test.** `RetriesTest.aKeyedUpdateGetsItsFirstReplyThoughARollbackRefusesItsCall`,
  `StillframeClientTest.closingLetsAnUpdateInDoubtGoOnToItsAnswer` and `CallCommandTest.anAnswerIsPrintedWhateverKeysItsMapsHave`. Each
  failed without its fix. The scripts `retry-after-rollback`, `java-close-hides-doubt` and `call-fails-after-commit` pass. For the proxy,
  `ResendingGatewayTest` and `gateway.test.ts` failed without the fix, and `resending-proxy-denies-commit` passes, also as its control.
- **Cost.** Such a refusal takes a block in each of those groups, and is `unavailable` while one is down. `close` can take as long as the
  longest deadline.
