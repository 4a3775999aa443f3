# go_back: three shared nodes make an update, which gives LOST, and a read that sees it, which gives SEEN. All their disks and wall clocks then go back to before it.
# It returns once the clocks have passed that update again. CONTROL=1 leaves the clocks right.
. system-tests/src/test/scripts/lib/shared.sh
HEAP='256m -XX:TieredStopAtLevel=1'

go_back() {
  app one <<'J'
@Application(name = "demo", services = App.Price.class)
public final class App {
  @Service(name = "price") public static final class Price {
    static final Table<Integer, String> T = Table.of("t", Integer.class, String.class);
    @Exposed public static long put(Update cx, String text) { cx.put(T, 1, text); return cx.newId(); }
    @Exposed public static String get(Read cx) { return cx.get(T, 1).orElse("none"); }
  }
}
J
  must init --dir "$STILLFRAME_CLUSTER" --port "$PORT" --groups 2 --replicas 3 --layout shared
  start_listed
  ready 60 || broken "no cluster"
  must deploy "$WORK/one.jar"
  update price put '"kept"' | jq -e .token >/dev/null || broken "no first update"
  KEPT=$(fresh price get '' | jq -e 'select(.result == "kept")') || broken "no first read"
  stop_all
  cp -a "$STILLFRAME_CLUSTER" "$WORK/copy"
  local copied_at=$SECONDS lost_after
  sleep "${DOWN_S:-0}"
  start_listed
  ready 60 || broken "no restart"
  sleep "${RUN_S:-0}"
  LOST=$(update price put '"lost"' | jq -e 'select(.token)') || broken "no second update"
  SEEN=$(fresh price get '' | jq -e 'select(.result == "lost")') || broken "no read"
  lost_after=$((SECONDS - copied_at))
  stop_all
  rm -r "$STILLFRAME_CLUSTER" && mv "$WORK/copy" "$STILLFRAME_CLUSTER"

  cc -shared -fPIC -o "$WORK/back.so" -x c - -ldl <<C || broken "no compiler"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t c, struct timespec *t) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(c, t);
    if (c == CLOCK_REALTIME) t->tv_sec -= $([ -z "${CONTROL:-}" ] && echo $((SECONDS - copied_at)) || echo 0);
    return result;
}
C
  for name in node-0 node-1 node-2; do LD_PRELOAD=$WORK/back.so start $name; done
  ready 60 || broken "no start on the copies"
  sleep $((lost_after + 2))
}
