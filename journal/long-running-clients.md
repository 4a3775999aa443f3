# Clients that run for months, and bulk loads

Five scripts in `clients/` failed on 0.3.0.

| Bug | What happened | The rule now | What else was weighed |
|--:|---|---|---|
| 410 | The Java client read `ca.pem` once, and failed after the authority was rotated | It reads the file at each handshake. TypeScript took only text, and now also takes a file URL | Reading it only after a failed handshake would go on trusting an authority that was removed |
| 411 | A firewall dropped all idle connections. Three updates in a row then took their whole 10 s, since each attempt drew another dead one | After an attempt that gets no answer, the client gives up its idle connections. The first update then took 1.1 s, and the next 50 ms | A short idle timeout cannot be set for one JDK client, and would cost a handshake after every pause. Java renews its pool at most every 5 s, since an overloaded node is silent too |
| 412 | A batch's reads passed an update's budget, and `load` failed | Such a batch goes again in halves, down to one row. A refused update has changed nothing | Remembering the size that fitted would save a few refused tries for each batch, but rows differ |
| 413 | A bad row was named by its place in the batch | Rows carry their number, and the client puts it into the node's message | A header with the batch's offset would not fit a shard's rows, which are not contiguous |
| 409 | A load that had failed still tried every other shard, for over 70 s | No shard is begun after a failure. It ended after 14 s | |

`AuthorityTest`, `BulkLoadTest` and their TypeScript counterparts hold the rules, except that of 411, which needs the script's firewall.
