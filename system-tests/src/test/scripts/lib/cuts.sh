# A cluster whose links can be cut (nftables, own namespace). INIT: init's options.
. system-tests/src/test/scripts/lib/repro.sh
declare -A GID LINK HTTP HOST
up() {
  STILLFRAME_JAVA_OPTS="-Xmx${HEAP:-256m} -XX:TieredStopAtLevel=1" setpriv --regid "${GID[$1]}" --clear-groups "$ROOT/dist/bin/stillframe" node "$STILLFRAME_CLUSTER/$1" >>"$WORK/$1.log" 2>&1 &
  NODE[$1]=$!; PIDS+=($!)
}
marked() {
  must init --dir "$STILLFRAME_CLUSTER" --port "$PORT" $INIT
  local name host link http marks= gid=50000
  while read -r name host http link; do
    GID[$name]=$((gid += 1)) LINK[$name]=$link HTTP[$name]=$http HOST[$name]=$host marks+="meta skgid $gid ct state new ct mark set $gid; "
  done < <(awk -F' = ' '{ gsub(/"/, "") } /^\[/ { id = "" } $1 == "id" { id = $2 } id && $1 == "host" { host[id] = $2 } id && $1 == "http_port" { http[id] = $2 } id && $1 == "link_port" { link[id] = $2 }
    END { for (id in http) print id, host[id], http[id], link[id] }' "$STILLFRAME_CLUSTER/cluster.toml")
  nft -f - <<<"table inet cuts { chain marks { type filter hook output priority 0; $marks}; chain drops { type filter hook input priority 0; }; }" || broken "no nftables"
  for name in "${!GID[@]}"; do up $name; done
  ready 60 || broken "no cluster: $(tail -n 3 $WORK/*.log)"
}
cut_links() {
  for a in $1; do for b in $2; do for pair in "$a $b" "$b $a"; do
    read -r from to <<<"$pair"
    echo "add rule inet cuts drops ct mark ${GID[$from]} ip daddr ${HOST[$to]} tcp dport ${LINK[$to]} drop"
    echo "add rule inet cuts drops ct mark ${GID[$from]} ip saddr ${HOST[$to]} tcp sport ${LINK[$to]} drop"
  done; done; done | nft -f - || broken "no cut"
}
heal() { nft flush chain inet cuts drops; }
leads() { sed -n 's/.*"\(g[0-9]*-r[^ ]*\) leads term \([0-9]*\).*/\2 \1/p' "$WORK"/*.log | sort -n | awk '{ l[substr($2,1,2)] = $2 "@" $1 } END { for (g in l) print l[g] }' | sort | xargs; }
leader_of() { leads | tr ' ' '\n' | grep "^$1" | cut -d@ -f1; }
bank() {
  app kv <<'J'
@Application(name = "demo", services = App.Kv.class)
public final class App {
  public record Move(int to, int amount) {}
  @Service(name = "kv", shards = 3) public static final class Kv {
    static final Table<Integer, Integer> T = Table.of("t", Integer.class, Integer.class).perShard();
    static int bump(Update cx, int key, int by) { int n = cx.get(T, key).orElse(0) + by; cx.put(T, key, n); return n; }
    @Exposed public static int plain(Update cx, Integer unused) { return bump(cx, 0, 1); }
    @Exposed public static List<Integer> copy(Update cx, Integer shard) { int n = bump(cx, 0, 1); return List.of(n, cx.askShard(shard, Kv::get, 0).get()); }
    @Exposed public static List<Integer> calm(Update cx, Integer shard) { int seen = cx.askShard(shard, Kv::get, 0).get(); return List.of(bump(cx, 0, 1), seen); }
    @Exposed public static int get(Read cx, Integer id) { return cx.get(T, id).orElse(0); }
  }
}
J
  app bank <<'J'
@Application(name = "bank", services = App.Bank.class)
public final class App {
  public record Move(@ShardKey int from, int to, int amount) {}
  public record Credit(@ShardKey int id, int amount) {}
  @Service(name = "bank", shards = 3) public static final class Bank {
    static final Table<Integer, Integer> A = Table.of("a", Integer.class, Integer.class).shardedByKey();
    @Exposed public static int credit(Update cx, Credit c) { int n = cx.get(A, c.id()).orElse(0) + c.amount(); cx.put(A, c.id(), n); return n; }
    @Exposed @Atomic public static int move(Update cx, Move m) { cx.update(Bank::credit, new Credit(m.to(), m.amount())); return credit(cx, new Credit(m.from(), -m.amount())); }
    @Exposed public static int get(Read cx, @ShardKey Integer id) { return cx.get(A, id).orElse(0); }
    @Exposed public static int sum(Read cx, @ShardKey Integer unused) { int s = get(cx, 0); for (int i = 1; i < 6; i++) { s += cx.call(Bank::get, i); } return s; }
  }
}
J
  must deploy "$WORK/kv.jar"
  [ -n "${NOBANK:-}" ] || must deploy "$WORK/bank.jar"
  URL=$(urls | cut -d' ' -f1)
  for n in 0 1 2; do [ "$(update kv-$n plain 1 | jq -r '.heights | keys[0]')" = g$n ] || must move kv-$n g$n; done
}
urls() { for n in ${1:-${!GID[@]}}; do echo -n "http://${HOST[$n]}:${HTTP[$n]} "; done; }
warnings() { sf status --json | jq -r '.. | .warnings? // empty | .[]' | cut -c1-200 | sort | uniq -c; }
