# Bug 551: behind a proxy that adds the key, a committed update was `unauthorized`

- **Found by** the tester of [settling](../settling-refusals.md) (a model), by reading.
- **How it showed.** A proxy added `Authorization` for clients that had no key. It sent an update again, to a node that had not taken that key yet.
  Both clients reported `unauthorized`, though the first try had run.
- **Cause.** A client with no key took the same refusal of its settle request to mean that the cluster needs one, on which all nodes agree.
- **Fix.** Only the node knows whether it was shown a key. If so, it refuses a settle request in other words, and the outcome is unknown. The client
  then checks the key before its next update, as one with a key of its own does. To check in every client would have cost each a request for each service.
- **Test.** `gateways-key-denies-commit` failed without the fix. `ResendingGatewayTest` and `gateway.test.ts` have the clients' part.
