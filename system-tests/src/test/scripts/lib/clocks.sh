# For scripts that give one node a wrong monotonic clock. They need cc.
# start_gaining NAME: starts a node whose monotonic clock is ahead by the nanoseconds in $WORK/gain, which `gain` in $WORK/clocks.py sets.
head -c 8 /dev/zero >"$WORK/gain"
cc -shared -fPIC -o "$WORK/gain.so" -x c - -ldl <<'C' || broken "no compiler"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static int (*real)(clockid_t, struct timespec *), (*wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
static volatile long long *gain;
__attribute__((constructor)) static void begin(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime"), wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    gain = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("GAIN"), O_RDONLY), 0);
}
static struct timespec plus(struct timespec t, long long n) { n += t.tv_sec * 1000000000LL + t.tv_nsec; return (struct timespec){n / 1000000000, n % 1000000000}; }
int clock_gettime(clockid_t c, struct timespec *t) {
    if (!gain) begin();
    int result = real(c, t);
    if (c == CLOCK_MONOTONIC || c == CLOCK_BOOTTIME) *t = plus(*t, *gain);
    return result;
}
int pthread_cond_timedwait(pthread_cond_t *c, pthread_mutex_t *m, const struct timespec *until) {
    struct timespec t = plus(*until, -*gain);
    return wait(c, m, &t);
}
C
start_gaining() { GAIN=$WORK/gain LD_PRELOAD=$WORK/gain.so start "$1" "$STILLFRAME_CLUSTER" --allow-faults; }
export PYTHONPATH=$WORK PORT WORK
cat >"$WORK/clocks.py" <<'P'
import http.client, json, os, struct, threading, time
PORT, WORK, links = int(os.environ["PORT"]), os.environ["WORK"], threading.local()
KEY = open(f"{WORK}/cluster/admin.key").read().strip()

def now():
    return time.time() * 1000

def call(node, path, body=None, headers={}):
    link = vars(links).setdefault(str(node), http.client.HTTPConnection("127.0.0.1", PORT + node, timeout=10))
    try:
        link.request("GET" if body is None else "POST", f"/v1/{path}", None if body is None else json.dumps(body), {"Authorization": f"Bearer {KEY}", **headers})
        return json.loads(link.getresponse().read() or "{}")
    except (OSError, http.client.HTTPException):
        link.close()
        return {"error": "connection"}

def gain(ms, rate=0.009):
    """Lets the clock gain that much more, at that rate, or at once if that is None."""
    with open(f"{WORK}/gain", "r+b", buffering=0) as file:
        before, began, done = struct.unpack("q", file.read())[0], time.monotonic(), 0
        while done < ms:
            time.sleep(0.01)
            done = min(ms, (time.monotonic() - began) * 1000 * rate) if rate else ms
            os.pwrite(file.fileno(), struct.pack("q", before + int(done * 1e6)), 0)
P
