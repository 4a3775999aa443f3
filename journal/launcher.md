# The start script, and installations that are copied

Six scripts in `operators/` failed on 0.3.0. Each was one case of a kind.

| What happened | The rule now | What else was weighed |
|---|---|---|
| A release that was copied over an older one ran a mixture of both, since the class path was `lib/*` | The manifest of `lib/stillframe-cli.jar` names every jar | Refusing when `lib/` holds two releases makes the operator delete files for no gain |
| A cache from `prepare` held adapters compiled for AVX, and commands died of SIGILL on a CPU without it | The cache holds no machine code (`-XX:-AOTAdapterCaching`) | Naming the cache after the CPU needs a different probe on each system. What the adapters saved at a start was not measured |
| `prepare` gave each of its four scratch nodes the real nodes' `-Xms` and monitoring port | It takes only the flags that a cache depends on, and the cache is named after them | Removing known harmful flags would miss the next agent |
| `node .` in a reader's folder got a voter's flags | The script resolves the path as the node does | Asking a first JVM for the role doubles the start |
| A user's `-XX:+UseG1GC` met the options' `-XX:+UseZGC`, which the JVM refuses | A user's collector turns ours off | |
| In 256 MiB a node outgrew its limit under load | Under 448 MiB, a node whose heap and 176 MiB do not fit refuses to start. In 512 MiB one held 426 MiB over 46,607 updates | A smaller default heap would be under the manual's least of 128 MiB. On a larger machine only an explicit `-Xmx` can fail to fit, and the operator's flag wins, with a warning |

The console asked for `/v1/...` from the root, and so failed under a proxy's path. Its requests, the redirect to it and the server
in the OpenAPI document are now relative.
