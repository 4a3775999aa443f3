# A cluster in which an update of the key "leaked" can be held at its leader: g0-r0 takes it, g1 has its row, and g2 has borrowed that row
# and is cut off. Every node still answers the key commands.
. system-tests/src/test/scripts/lib/repro.sh

# lend_row DEADLINE_MS: sets all that up, with the longest deadline that a caller may ask for
lend_row() {
  DEADLINE_MS=$1 HEAP='200m -XX:TieredStopAtLevel=1'
  must init --dir "$STILLFRAME_CLUSTER" --port "$PORT" --groups 3 --replicas 1
  sed -i "s/^max_deadline_ms = [0-9]*/max_deadline_ms = $DEADLINE_MS/" "$STILLFRAME_CLUSTER/cluster.toml"
  for group in 0 1 2; do start g$group-r0 "" --allow-faults; done
  ready || broken "no cluster"
  app shop <<'J'
@Application(name = "demo", services = {App.Stock.class, App.Orders.class})
public final class App {
  @Service(name = "stock") public static final class Stock {
    static final Table<Integer, Integer> SOLD = Table.of("sold", Integer.class, Integer.class);
    static final Table<Integer, Integer> NEXT = Table.of("next", Integer.class, Integer.class);
    static final Table<Integer, Integer> RUNS = Table.of("runs", Integer.class, Integer.class);
    @Exposed public static void link(Update cx, Integer parts) { for (int i = 0; i < parts; i++) cx.put(NEXT, i, i + 1); }
    public static int next(Read cx, Integer part) { return cx.get(NEXT, part).orElse(-1); }
    public static void sell(Update cx, Integer item) { cx.put(SOLD, item, cx.get(SOLD, item).orElse(0) + 1); }
    @Exposed public static void take(Update cx, Integer item) { sell(cx, item); cx.put(RUNS, item, cx.get(RUNS, item).orElse(0) + 1); }
    @Exposed public static int runs(Read cx, Integer item) { return cx.get(RUNS, item).orElse(0); }
  }
  @Service(name = "orders") public static final class Orders {
    /** It follows a long list, and so keeps the row borrowed. */
    @Exposed @Atomic public static void bundle(Update cx, Integer item) { cx.update(Stock::sell, item); for (int part = 0; part >= 0; ) part = cx.call(Stock::next, part); }
  }
}
J
  must deploy "$WORK/shop.jar"
  must move stock g1
  must move orders g2
  KEY=$(sf key add leaked 2>/dev/null) || broken "no key"
  update stock link 2000 | jq -e .token >/dev/null && take | jq -e .heights.g1 >/dev/null || broken "no update"
  at 2 update orders bundle 0 >/dev/null &
  sleep 1.5
  admin_at 1 admin/faults -d '{"drop": ["g2-r0"]}' >/dev/null
  admin_at 2 admin/faults -d '{"drop": ["g0-r0", "g1-r0"]}' >/dev/null
  sleep 1
}

take() { LIMIT=60 at 0 update stock take 0 -H "Authorization: Bearer $KEY" -H "Stillframe-Deadline-Ms: $DEADLINE_MS"; }
runs() { at 1 read stock runs 0 -H 'Stillframe-Consistency: fresh' -H 'Stillframe-Deadline-Ms: 9000' | brief; }

# Revokes the key, lets the row return, and ends the script.
revoke_and_judge() {
  must key revoke leaked --wait-s 60
  local before after
  before=$(runs)
  for node in 1 2; do admin_at $node admin/faults -d '{}' >/dev/null; done
  sleep 5
  after=$(runs)
  [[ $before = 1 && $after = [12] ]] || broken "$before, and then $after"
  [ "$after" = 1 ] || fail "the counter was 1 after the revocation had succeeded, and the revoked key's update then made it 2"
  pass "the counter stayed at 1"
}
