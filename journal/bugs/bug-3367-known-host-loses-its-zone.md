# 3367: A known host got another zone, or none

- **How it showed.** A tester of the controller (a model) replaced a node on a known host, named without its zone. It took its predecessor's label, so one zone held two of three votes unseen (`replace-mislabels-zone`). `layout --hosts` erased labels in the same way.
- **Cause.** A zone belonged to a node, and not to its host.
- **Fix.** Every command that places a node takes a missing label from the host's other nodes, and refuses one that differs.
- **Test.** `ZonesTest.aKnownHostKeepsItsZone`.
