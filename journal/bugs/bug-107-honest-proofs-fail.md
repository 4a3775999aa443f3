# Bug 107: an honest proof never verified

- **Found by** the tester of reads and readers (a model), on 0.2.0.
- **How it showed.** `verify` refused an answer of over 16 MiB, and one with half a surrogate pair in a map's key.
- **Cause.** The verifier ran the read with the room of the smallest node. Jackson refuses the escape of a lone surrogate in a name.
- **Fix.** The verifier has the room of the largest node. It, `call` and the Java client unescape surrogates before they parse. Nodes still
  refuse such a key in an argument, which is part of row 141.
- **Test.** `OddValuesTest` and `StillframeClientTest.aResultsKeyMayBeHalfASurrogatePair`, which failed without the fix. The scripts are
  `large-answer-not-verified` and `half-surrogate-not-verified`.
- **Cost.** One more pass over the text of an answer.
