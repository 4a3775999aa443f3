#!/bin/bash
# Times how long each client takes to follow a table from its start, beside a program that only fetches the pages.
# Run it from a built checkout's root. ROWS is the table's size, and each client's copy is checked by its count and sum.
. system-tests/src/test/scripts/lib/repro.sh
export ROWS=${ROWS:-2000000} URL
cluster --groups 1 --replicas 1 --heap-mb 2048
app a <<'J'
@Application(name = "demo", services = App.Books.class)
public final class App {
  public record Book(@ShardKey int id, String title, long cents, double rating, List<String> tags) {}
  @Service(name = "books", shards = 4) public static final class Books {
    static final Table<Integer, Book> T = Table.of("books", Integer.class, Book.class).shardedByKey();
    @Exposed public static void load(Update cx, List<Book> books) { books.forEach(book -> cx.put(T, book.id(), book)); }
  }
}
J
must deploy "$WORK/a.jar"
export KEY=$(cat "$STILLFRAME_CLUSTER/admin.key")
ts_client <<'T'
const client = new StillframeClient({ nodes: [process.env.URL] });
function* books() {
  for (let id = 0; id < process.env.ROWS; id++) yield { id, title: `The book number ${id}`, cents: id, rating: (id % 50) / 10, tags: ["new", "paper"] };
}
console.log("loaded", await client.load("books", "load", books()));
client.close();
T

time_each() {
  ts_client <<'T'
import http from "node:http";
const headers = { Authorization: `Bearer ${process.env.KEY}` };
const began = performance.now();
for (let page = ""; page !== undefined; ) {
  const response = await new Promise((got) => http.get(`${process.env.URL}/v1/tables/books/books/rows${page && `?page=${page}`}`, { headers }, got));
  if (response.statusCode !== 200) throw new Error(`status ${response.statusCode}`);
  page = /"next":"([^"]+)"/.exec(Buffer.concat(await response.toArray()).subarray(-999))?.[1];
}
console.log(`pages only: ${((performance.now() - began) / 1e3).toFixed(1)} s`);
T
  ts_client <<'T'
const client = new StillframeClient({ nodes: [process.env.URL], key: process.env.KEY });
const began = performance.now();
let count = 0, sum = 0;
for await (const batch of client.follow("books", "books")) {
  for (const change of batch.changes) count++, (sum += change.value.cents);
  if (batch.exact) break;
}
const right = count == process.env.ROWS && sum === (count * (count - 1)) / 2, { user, system } = process.cpuUsage();
console.log(`TypeScript: ${((performance.now() - began) / 1e3).toFixed(1)} s, ${((user + system) / 1e6).toFixed(1)} s of CPU, ${right ? "right" : "WRONG"}`);
client.close();
T
  java_client a <<'J'
public class Main {
  public static void main(String[] none) {
    try (var client = StillframeClient.builder(System.getenv("URL")).key(System.getenv("KEY")).build()) {
      long began = System.nanoTime(), count = 0, sum = 0;
      var follower = client.follow("books", "books", Integer.class, demo.App.Book.class, null);
      for (boolean exact = false; !exact; ) {
        var batch = follower.next();
        for (var change : batch.changes()) { count++; sum += change.value().cents(); }
        exact = batch.exact();
      }
      boolean right = count == Long.parseLong(System.getenv("ROWS")) && sum == count * (count - 1) / 2;
      System.out.printf("Java: %.1f s, %.1f s of CPU, %s%n", (System.nanoTime() - began) / 1e9,
          ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3, right ? "right" : "WRONG");
    }
  }
}
J
}

# Each argument is another built checkout, whose clients take turns with this one's.
for _ in $(seq "${ROUNDS:-3}"); do
  for checkout in "$@" "$CHECKOUT"; do
    echo "the clients of $checkout"
    rm -rf "$WORK/ts"
    ROOT=$checkout LIBS="$checkout/dist/lib/*" time_each
  done
done
