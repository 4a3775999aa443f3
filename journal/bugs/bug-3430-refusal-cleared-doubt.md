# 3430: A refusal after a lost reply said "no effect"

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `refusal-after-lost-reply-says-no-effect`, a provider charged, its reply was lost, and the next try got 402. The callback heard of a rejection, and a plain `calls retry` charged the card again.
- **Cause.** `Verdict` trusted 400, 402 and 422 to judge the request itself. A gateway sends them too, and knows nothing of the earlier try.
- **Fix.** No refusal clears a doubt. The list of trusted statuses is gone.
- **Test.** `OutsideCallsTest.noRefusalClearsADoubt`. The market's gateway now also refuses with 402, and no charged bill may be told of a rejection.
- **Cost.** A card that is really declined after a lost reply or a 5xx is now unknown, so someone must ask the provider.
