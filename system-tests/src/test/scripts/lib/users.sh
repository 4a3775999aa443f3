# For the scripts about end users. With TLS=1, their cluster has TLS and needs keys.
HEAP=256m

# carts: starts a cluster of three voters and a reader, and deploys a cart for each user
carts() {
  app carts <<'J'
@Application(name = "demo", services = App.Carts.class)
public final class App {
  @Service(name = "carts") public static final class Carts {
    static final Table<String, Integer> ITEMS = Table.of("items", String.class, Integer.class);
    private static String owner(Context cx) { return cx.caller().user().map(Caller.User::subject).orElse("program"); }
    @Exposed(users = true) public static String add(Update cx) {
      int items = cx.get(ITEMS, owner(cx)).orElse(0) + 1;
      cx.put(ITEMS, owner(cx), items);
      return owner(cx) + ":" + items;
    }
    @Exposed(users = true) public static String mine(Read cx) { return owner(cx) + ":" + cx.get(ITEMS, owner(cx)).orElse(0); }
    @Exposed(users = true) public static int stock(Read cx) { return cx.get(ITEMS, "program").orElse(0); }
    @Exposed(users = true) public static Caller.User me(Read cx) { return cx.caller().user().orElseThrow(); }
    @Exposed(users = true) public static int faulty(Read cx) { throw new IllegalStateException("a secret row"); }
    // A switch that was written before there were users.
    @Exposed public static String audit(Read cx) {
      return switch (cx.caller()) { case Caller.Outside(String key) -> key; case Caller.Inside(String service) -> service; };
    }
  }
}
J
  must init --dir "$STILLFRAME_CLUSTER" --port "$PORT" --groups 1 --replicas 3 --readers 3 ${TLS:+--tls}
  start_nodes || broken "no cluster"
  must deploy "$WORK/carts.jar"
}

# as_users <module text>: runs it with all of users.mjs in scope, and ends the script by its outcome
as_users() {
  cat "$(dirname "${BASH_SOURCE[0]}")/users.mjs" - >"$WORK/main.mjs"
  env ${TLS:+NODE_EXTRA_CA_CERTS="$STILLFRAME_CLUSTER/ca.pem"} ROOT="$ROOT" WORK="$WORK" PORT="$PORT" node "$WORK/main.mjs" || fail "see above"
  [ -z "$(dead_nodes)" ] || fail "nodes have ended: $(dead_nodes)"
}
