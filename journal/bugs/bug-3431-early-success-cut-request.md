# 3431: An early success cut its request short

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `early-reply-cuts-request-short`, a receiver answered 202 and then read. It got 185 kB of 1 MB, and the callback was told `Done`.
- **Cause.** The end of the reply ended the try, and closing the connection dropped what the socket had not taken.
- **Fix.** A success counts only once the whole request has left. If that fails, or the timeout comes first, the try is unanswered.
- **Test.** `ExchangeTest.aSuccessThatComesEarlyWaitsForTheWholeRequest`.
