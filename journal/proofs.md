# Proving a computed answer

## The problem

A certified Merkle root proves stored values. A page is computed by 72 calls in 12 groups, and a client wants to check
the page. Reads that ask for nothing must not pay: under load a group cuts 200 blocks a second.

## Run it again

| Option | Verdict |
|---|---|
| A majority of some group runs the read too, and signs the result | Not built. The proof would be small, but each signer takes the other groups' rows on trust |
| Each sub-read's result is signed by its group | Not built. A round of signatures at every hop, and groups don't run their own calls anyway |
| **Prove the rows, and let the checker run the code** | Chosen. It trusts a majority of each group for its state, and nobody for the computing |

Reads already bring rows to one node, so the checker is that node's `Chains` over another `Source`, in about a hundred
lines. There is no second interpreter to drift from the first. The price is size, 188 KB for a 4.8 KB page, and that a
proof reveals what was read. Of one page's proof, 170 KB were pruned trees, 2.7 KB certificates and 1.8 KB headers, so
aggregate signatures would save nothing worth having. Only a narrower tree would.

Rows are proved after the chain has ended, and not as they are fetched. So the cache and the fetches stay as they are,
each group sends one tree with its upper levels shared, and the whole proof costs one more round trip.

That was format 1. Its trees showed the neighbours of what was read, so in format 2 the replicas sign the rows themselves:
see [bug 135](bugs/bug-135-proof-shows-neighbours.md).

## Sign on demand

The design had replicas sign every digest. Replicas trust their links, so only outsiders need signatures. A replica now
signs a height when it is asked, if it has certified that height itself. The cost is that a proof needs a majority of
each group to be up and to hold the height, where a plain read needs one replica.

## Which Ed25519

The first version (`ae0966f`) signed with Bouncy Castle, on the strength of its warm figure. That was the wrong figure.
A new cluster's first proof took 1,059 ms, and the default deadline is 1,000. Its jar is signed, and the JVM checks that
signature when the first class is loaded, on every node at once.

| Signing in a new JVM, median of three | First | Next ten | Warm |
|---|---|---|---|
| Bouncy Castle | 279 ms | 0.5 ms | 42 µs |
| The same, with the jar's signature removed | 82 ms | 0.6 ms | 42 µs |
| The JDK | 27 ms | 1.9 ms | 527 µs |

| A product page with its proof, 12 groups of 3 | First | Warm median |
|---|---|---|
| Bouncy Castle | 1,059 ms | 6.7 ms |
| **The JDK** | 193 ms | 7.4 ms |

Nodes sign with the JDK, on a thread of their own. That caps a node at about 1,900 signatures a second: one for each
height and one for each answer. The checker verifies 25 for a page and has no deadline, so it keeps Bouncy Castle.

## What certificates cannot pin

Running the read again shows that a call gives a result. It cannot show that the call is the one in the original answer:
if the code ignores the caller, any caller fits, and so does any frame between the same blocks. Such an edit makes
another true statement, but "any change fails" is a far easier rule to rely on. So the answering node signs the call,
the frame, the token and the evidence.

That signature would hide a weak check from a naive test, since every edit fails at it. The tests therefore play a node
that lies: they edit the answer, sign it again with the node's real key, and expect the specific complaint.

## Traps

- A pruned tree throws when it is asked for a hidden row. Thrown inside a service's `get`, that could be caught, and a
  liar could prove the `catch` branch by leaving a row out. The checker leaves the lookup unanswered instead.
- Two idle groups can have equal digests, so the signed statement names the group.
- Base64 has spare bits, varints can be padded, and JSON can repeat a key. Each is a second spelling, and is refused.
- A node that guesses the wrong release may touch a group that the right one does not. So an answer may prove more
  heights than the checker's run needs, and never fewer.

## Cost

Every voter of each touched group signs, which takes about 0.5 ms, so a group can take part in under 2,000 proofs a second. Quillmarket's product page grows from 4.8 to 14 KB and from 2.4 to 21 ms, and takes 4.7 ms to check.
Those are medians of 500 pages from `ProofBenchmark`, with 36 nodes on five busy cores.
