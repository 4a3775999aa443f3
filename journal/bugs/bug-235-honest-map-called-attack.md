# Bug 235: a valid map was refused at random as an attack

- **Found by** the tester of the clients (a model).
- **How it showed.** One argument with 10,000 numbered keys was `bad_request` in 20 of 40 calls.
- **Cause.** Jackson puts names in a table with a weak hash and a new seed each time, and by default throws when too many collide.
- **Fix.** Nodes, `call`, the verifier and the test kit make their parsers with `JsonText.forAnyNames`, which lets that table grow or start again.
- **Test.** `MapKeysTest.howeverTheirHashesCollide`, which failed without the fix. `honest-map-called-attack` passes.
- **Cost.** Keys that collide are parsed more slowly.
