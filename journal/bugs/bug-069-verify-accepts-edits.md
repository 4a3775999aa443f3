# Bug 69: `verify` took 0.0 for -0.0, and an invented trace

- **Found by** the tester of suspected losses (a model), on 0.2.0.
- **How it showed.** An answer that was edited from -0.0 to 0.0 verified, and so did one with an invented `trace`.
- **Cause.** Fractions were parsed as `BigDecimal`, which has no negative zero. No signature covers the trace.
- **Fix.** The verifier keeps the sign. From cluster version 3, which the proof's certified headers show, the answering node's signature
  covers a hash of the trace (`TraceDigest`), so none can be added, changed or taken out. An older proof still verifies, and if its answer has a
  trace, `verify` and `Verified` say that it was not checked. Nothing in such a proof could tell a true trace from an invented one.
- **Test.** `OddValuesTest.aZerosSignIsPartOfTheResult`, and `TracedProofTest`. Each failed without its fix. `verify-accepts-edits`
  passes, also as its control.
- **Cost.** A tool that saves -0.0 as 0 now spoils the proof, and so does taking the trace out.
