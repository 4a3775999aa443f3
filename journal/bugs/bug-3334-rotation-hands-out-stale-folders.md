# 3334: A rotation copied old keys, certificates and signing keys to the hosts

- **Found by** a tester of the controller (a model), in `rotation-revives-retired-keys`, `rotation-drops-cluster-name` and `rotation-copies-unused-signing-key`.
- **How it showed.** A rotation ran in a second copy of the cluster's folder, and its operator copied the nodes' folders when asked. Nodes got their retired TLS keys back, or lost the name that clients use, or a spare got a signing key with which it could not start.
- **Cause.** Only the first node's folder was judged, by a step that `--renamed` does not raise, and the others only by their generation.
- **Fix.** `KeysInUse` compares all that a command will hand out with what the nodes run with, before anything is written. Each folder must have its node's signing key, and be behind neither in its step, nor in its certificate's edition, generation or names.
  The certificate is the one that the node shows, so this works beside 0.6.0.
- **The same mistake elsewhere.** `rotate certificates`, `rotate authority --finish`, `replace` and the commands that add nodes issued certificates without a name that the nodes had. An old `ca.pem` beside fresh folders brought a retired authority back.
  `status` advised copying an old folder to its host. All now use `KeysInUse`.
- **Test.** `StaleFolderTest`.
- **Cost.** To give up a name takes `rotate certificates --drop-names`. A `node.toml` that was edited on its host is still overwritten by a copy of its folder.
