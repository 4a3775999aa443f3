# 3439: Two forms of `Retry-After` were ignored

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `retry-after-is-ignored-in-two-forms`, `6.0` and a date from a slow clock were each tried again within a second.
- **Cause.** Only digits were taken, and a date was compared with the node's clock.
- **Fix.** A fraction is taken, and a date is compared with the reply's `Date`.
- **Test.** `ExchangeTest.retryAfterMayHaveAFractionOrGoByTheServersClock`.
