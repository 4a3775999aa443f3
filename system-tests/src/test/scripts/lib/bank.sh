# An application with rules that span shards, and clients that check them. Source it after repro.sh.

# bank_jar VERSION: builds $WORK/bankVERSION.jar
bank_jar() {
  app "bank$1" <<JAVA
@Application(name = "bank", services = {App.Accounts.class, App.Jobs.class})
public class App {
  public record Account(long balance, long lines, long bumps) {}
  public record Line(int account, long id) {}
  public record Post(@ShardKey int account, long id, long amount) {}
  public record Transfer(@ShardKey int from, int to, long id, long amount) {}
  public record Pair(@ShardKey int self, int other) {}
  public record Audit(long total, long torn, long away) {}
  public record Lease(Instant at) {}

  @Service(name = "accounts", shards = 6) public static class Accounts {
    static final Table<Integer, Account> ACCOUNTS = Table.of("accounts", Integer.class, Account.class).shardedByKey();
    static final Table<Line, Long> LINES = Table.of("lines", Line.class, Long.class).shardedBy("account");
    static final Table<Line, Boolean> AWAY = Table.of("away", Line.class, Boolean.class).shardedBy("account");
    static final Table<Integer, Lease> LEASES = Table.of("leases", Integer.class, Lease.class).shardedByKey().expiring("at", Duration.ofMillis(50));

    static Account of(Context cx, int id) { return cx.get(ACCOUNTS, id).orElse(new Account(0, 0, 0)); }
    @Exposed public static int version(Read cx, @ShardKey int id) { return $1; }
    @Exposed public static Account get(Read cx, @ShardKey int id) { return of(cx, id); }
    @Exposed public static boolean leased(Read cx, @ShardKey int id) { return cx.get(LEASES, id).isPresent(); }
    @Exposed public static long bump(Update cx, @ShardKey int id) {
      Account old = of(cx, id);
      cx.put(ACCOUNTS, id, new Account(old.balance(), old.lines(), old.bumps() + 1));
      return old.bumps() + 1;
    }

    // An account's lines always add up to its balance. From time to time they are folded into one.
    public static long post(Update cx, Post post) {
      Account old = of(cx, post.account());
      long amount = post.amount();
      if (old.lines() % 5 == 4) {
        for (var line : cx.scanBackward(LINES, new Line(post.account(), 0), new Line(post.account() + 1, 0), 100)) {
          amount += line.value();
          cx.delete(LINES, line.key());
        }
      }
      cx.put(LINES, new Line(post.account(), post.id()), amount);
      cx.put(ACCOUNTS, post.account(), new Account(old.balance() + post.amount(), old.lines() + 1, old.bumps()));
      cx.put(LEASES, post.account(), new Lease(cx.now()));
      return old.lines() + 1;
    }
    @Exposed @Atomic public static List<Long> transfer(Update cx, Transfer t) {
      return List.of(post(cx, new Post(t.from(), t.id(), -t.amount())), cx.update(Accounts::post, new Post(t.to(), t.id(), t.amount())));
    }
    @Atomic public static void mailed(Update cx, Transfer t) { transfer(cx, t); }
    @Exposed public static void mail(Update cx, Transfer t) { cx.send(Accounts::mailed, new Transfer(t.to(), t.from(), t.id(), t.amount())); }

    // Of two accounts, at most one may be away.
    public static boolean isAway(Read cx, @ShardKey int id) { return !cx.scanPrefix(AWAY, 1, id).isEmpty(); }
    @Exposed @Atomic public static void leave(Update cx, Pair pair) {
      if (!cx.call(Accounts::isAway, pair.other())) cx.put(AWAY, new Line(pair.self(), cx.newId()), true);
    }
    @Exposed public static void arrive(Update cx, @ShardKey int id) { cx.scanPrefix(AWAY, 100, id).forEach(row -> cx.delete(AWAY, row.key())); }
    @Exposed @Atomic public static long work(Update cx, @ShardKey int id) { return cx.update(Jobs::next, id); }

    public static Audit one(Read cx, @ShardKey int id) {
      long sum = 0;
      for (var line : cx.scanPrefix(LINES, 100, id)) sum += line.value();
      return new Audit(sum, sum == of(cx, id).balance() ? 0 : 1, isAway(cx, id) ? 1L << id : 0);
    }
  }

  @Service(name = "jobs") public static class Jobs {
    static final Table<Long, Integer> QUEUE = Table.of("queue", Long.class, Integer.class);
    @Exposed public static long next(Update cx, int worker) {
      var first = cx.scan(QUEUE, null, null, 1);
      long job = first.isEmpty() ? 1 : first.get(0).key();
      cx.delete(QUEUE, job);
      cx.put(QUEUE, job + 1, worker);
      return job;
    }
    @Exposed public static Audit audit(Read cx, int accounts) {
      List<Integer> ids = new ArrayList<>();
      for (int id = 0; id < accounts; id++) ids.add(id);
      long total = 0, torn = cx.scan(QUEUE, null, null, 2).size() / 2, away = 0;
      for (Audit each : cx.askEach(Accounts::one, ids).get()) { total += each.total(); torn += each.torn(); away |= each.away(); }
      return new Audit(total, torn, away);
    }
  }
}
JAVA
}

# bank_load NODES ACCOUNTS WRITERS: starts the clients. bank_verdict stops them, and has them check every account.
bank_load() {
  node "$(dirname "${BASH_SOURCE[0]}")/bank.mjs" "$PORT" "$@" "$(cat "$STILLFRAME_CLUSTER/admin.key")" >"$WORK/load.log" 2>&1 &
  LOAD=$!
  PIDS+=($LOAD)
}
bank_verdict() { end_job $LOAD USR2; wait $LOAD || fail "$(cat "$WORK/load.log")"; }
