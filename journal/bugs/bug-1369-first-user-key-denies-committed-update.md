# 1369: An update that had run was `unauthorized` once its cluster came to need keys

- **Found by** the tester of the clients (a model).
- **How it showed.** A proxy lost the replies to two keyless updates, and the operator then added the first key for users. Both clients reported a certain `unauthorized`.
- **Cause.** A keyless client takes the same refusal of its settle request to hold for every try. That is untrue of a cluster without TLS, which may not always have needed a key.
- **Fix.** Such a node now refuses the settle request in other words, as it does one with a key, so the outcome stays unknown. That also covers tries which a proxy hides, and older clients. The TypeScript client no longer lets a head that is too long clear the doubt of an earlier try, whose token may have been shorter.
- **Test.** `KeylessSettlingTest` was seen to fail without the fix, and to pass with it.
- **Cost.** Behind a proxy, the first update of a client that lacks a key for such a cluster ends in `outcome_unknown`, and only later ones in `unauthorized`.
