# 3438: An early refusal was tried again until it was unknown

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `early-refusal-is-retried-until-unknown`, a server answered 413 and hung up without reading. All 8 calls ended as unknown.
- **Cause.** The failed write closed the connection before the reply was read.
- **Fix.** A failed write leaves the try to the reading side. A refusal counts even if its body is cut off.
- **Test.** `ExchangeTest.aRefusalCountsThoughItsServerHangsUpOnTheRequest`.
