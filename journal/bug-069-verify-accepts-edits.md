# Bug 69: `verify` took 0.0 for -0.0

- **Found by** the tester of suspected losses (a model), on 0.2.0.
- **How it showed.** An answer that was edited from -0.0 to 0.0 verified, and so did one with an invented `trace`.
- **Cause.** Fractions were parsed as `BigDecimal`, which has no negative zero. No signature covers the trace.
- **Fix.** The verifier keeps the sign. **The trace is still open.**
- **Test.** `OddValuesTest.aZerosSignIsPartOfTheResult`, which failed without the fix.
- **Cost.** A tool that saves -0.0 as 0 now spoils the proof.
