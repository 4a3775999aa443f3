# What a client may believe, and whom it calls

## Telling a node's verdict from a gateway's

A gateway lost a reply and sent 504 with `{"error":{"code":"GatewayTimeout"}}`. Both clients parsed that as a refusal, which
promises that nothing changed, and the update had committed.

| Option | Why not |
|---|---|
| Believe only the codes that a node uses | A gateway can say `unavailable` or `overloaded` too |
| Believe only some statuses | 503 and 504 are the ones that both send |
| Sign refusals | A signature for each refusal, when overload needs them cheap. Gateways are clumsy, not hostile |
| **A header that only nodes send, `Stillframe-Verdict`** | Chosen |

If a gateway strips the header, a refusal becomes a retry under the same key, and at worst `outcome_unknown`. That is the
safe direction. The cost is an order of upgrade: nodes before clients. In the independent check, both clients were right in
13 of 13 kinds of spoilt reply.

A service's refusal depends on state, so it now carries a token too. Without one, a client was told "taken" and then read
"free" from a late follower, 200 times of 200.

## Finding readers

A call to a voter is relayed to a reader. On 84 machines that cost 654 µs a page against 406, so clients ask `/v1/nodes` and go
straight to readers. But a client that was given a load balancer must not wander off to addresses that it cannot reach, or is
not meant to. It therefore follows the list only if the URL that it was given is one of the nodes' own.

The benchmark's generator shows how choosing can go wrong. It avoided nodes that were slow against the median of all, which
[shunned every reader](readers.md#wrong-guesses).

## Hedging without feeding an overload

Requests in flight on a frozen node wait out their deadline. A read that takes four times as long as usual, and at least 50 ms,
therefore also goes to a second node. Under overload every read is slow, and that would double the load. So hedges and retries after
`overloaded` share one ration, earned by answers: a tenth of them, plus 20 a second.

These constants were chosen by reasoning and are held by tests against mock nodes. No alternatives were timed, and the
product's clients were not measured at the peak.

## Names that move

After three nodes moved, the Java client failed for over 20 s on the JVM's cache of names. That cache is set for the whole
process, which a library must not change, and `java.net.http` takes no resolver. The cache tells `Node1` from `node1` while DNS and
certificates do not, so after a failed connection the client spells the name in another case. That rests on a detail of the JDK.
If it changed, the client would again wait out the cache's 30 s.
