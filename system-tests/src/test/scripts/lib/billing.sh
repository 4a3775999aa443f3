# Invoices that are charged through outside calls. Source it after repro.sh.
TOKEN=sk_test_$RANDOM$RANDOM PROVIDER=http://127.0.0.1:$((PORT + 29))

# provider DELAY_MS SILENT_SHARE
provider() {
  node "$(dirname "${BASH_SOURCE[0]}")/provider.mjs" $((PORT + 29)) "$TOKEN" "$1" "$2" &
  PIDS+=($!)
}

kill_leader() {
  local leader
  leader=$(sf status --json | jq -r --arg group "$1" '[.nodes[] | select(.role == "leader" and (.id | startswith($group)))][0].id')
  [ "$leader" != null ] || broken "$1 has no leader"
  echo "killing $leader after $(curl -s "$PROVIDER/report")"
  crash "$leader"
  start "$leader"
  ready 60 || fail "$leader does not come back"
}

# billing GROUPS DELAY_MS SILENT_SHARE [options of the endpoint]: starts a provider and a cluster, and deploys
billing() {
  provider "$2" "$3"
  app billing <<'J'
@Application(name = "billing", services = App.Billing.class)
public class App {
  public record Batch(int first, int count) {}
  @Service(name = "billing") public static class Billing {
    static final Table<Integer, Integer> CALLBACKS = Table.of("callbacks", Integer.class, Integer.class);
    static final Table<String, Integer> TOTALS = Table.of("totals", String.class, Integer.class);
    @Exposed public static void invoice(Update cx, Batch batch) {
      for (int id = batch.first(); id < batch.first() + batch.count(); id++) {
        if (cx.get(CALLBACKS, id).isEmpty()) {
          cx.put(CALLBACKS, id, 0);
          cx.post("payments", "/charges", "" + id, Billing::charged, id);
        }
      }
    }
    public static void charged(Update cx, int id, Outcome<String> outcome) {
      int earlier = cx.get(CALLBACKS, id).orElseThrow();
      cx.put(CALLBACKS, id, earlier + 1);
      String total = earlier == 0 && outcome instanceof Outcome.Done<String> done && done.value().equals("charged " + id) ? "paid" : "wrong";
      cx.put(TOTALS, total, totals(cx, total) + 1);
    }
    static int totals(Context cx, String name) { return cx.get(TOTALS, name).orElse(0); }
    @Exposed public static int total(Read cx, String name) { return totals(cx, name); }
  }
}
J
  PATIENCE=90 nodes "$1" 3 512m || broken "no cluster"
  sf deploy "$WORK/billing.jar" >"$WORK/out" 2>&1 &&
    sf endpoint set payments "$PROVIDER" --secret provider "${@:4}" >"$WORK/out" 2>&1 || broken "$(cat "$WORK/out")"
  [[ $(sf status) = *"lacks the secret provider"* ]] || fail "status names no node that lacks the secret"
  mkdir "$STILLFRAME_CLUSTER/secrets"
  echo "$TOKEN" >"$STILLFRAME_CLUSTER/secrets/provider"
  sleep 1
}

# invoice FIRST COUNT: asks one node after another until it is done
invoice() { until at $((RANDOM % ${#NODE[@]})) update billing invoice "{\"first\": $1, \"count\": $2}" | grep -q '"result"'; do sleep 0.1; done; }
total() { fresh billing total "\"$1\"" | brief; }
