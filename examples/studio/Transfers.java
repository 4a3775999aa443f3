// Times transfers on a cluster on which `studio` has just been deployed, with the Java client, and checks the balances afterwards.
//
//   java -cp 'dist/lib/*' examples/studio/Transfers.java URL,URL,... MEMBERS SECONDS RATE[:EXPONENT]...
//
// Each further argument is a round. It offers so many transfers a second, between members who are drawn evenly or with a Zipf exponent.
// A negative rate times a plain update instead. A latency counts from when its call was due. With up to 10,000 members, a reader
// checks the total all along. Failed transfers are counted, and repeated under their keys.
// With -Duntil=FILE, the last round is repeated until that file exists.
import module java.base;

import dev.stillframe.client.Options;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.client.CallException;

public final class Transfers {
    public record Member(long id, long credits) {}

    public record Transfer(long from, long to, long amount) {}

    public record Editor(long folder, long member) {}

    private static final long CREDITS = 1_000_000_000;
    private static final int MOST_OPEN = 4_000;

    private final StillframeClient client;
    private final int members;
    private final AtomicLongArray gains;
    private final AtomicLong failures = new AtomicLong();

    private Transfers(StillframeClient client, int members) {
        this.client = client;
        this.members = members;
        this.gains = new AtomicLongArray(members);
    }

    public static void main(String[] args) throws InterruptedException {
        try (var client = StillframeClient.builder(args[0].split(",")).build()) {
            var transfers = new Transfers(client, Integer.parseInt(args[1]));
            client.load("members", "load", IntStream.range(0, transfers.members).mapToObj(id -> new Member(id, CREDITS)));
            for (String round : List.of(args).subList(3, args.length)) {
                transfers.time(Integer.parseInt(args[2]), round);
            }
            while (!Files.exists(Path.of(System.getProperty("until", ".")))) {
                transfers.time(Integer.parseInt(args[2]), args[args.length - 1]);
            }
            transfers.audit();
        }
    }

    private void time(int seconds, String round) throws InterruptedException {
        String[] parts = (round + ":0").split(":");
        int rate = Integer.parseInt(parts[0]);
        double exponent = Double.parseDouble(parts[1]);
        double[] weights = IntStream.rangeClosed(1, members).mapToDouble(rank -> Math.pow(rank, -exponent)).toArray();
        Arrays.parallelPrefix(weights, Double::sum);
        long[] took = new long[seconds * Math.abs(rate)];
        var open = new Semaphore(MOST_OPEN);
        long start = System.nanoTime();
        failures.set(0);
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            if (members <= 10_000) {
                threads.execute(() -> watchTotal(start + seconds * 1_000_000_000L));
            }
            for (int i = 0; i < took.length; i++) {
                int call = i;
                long due = start + i * 1_000_000_000L / Math.abs(rate);
                LockSupport.parkNanos(due - System.nanoTime());
                open.acquire();
                threads.execute(() -> {
                    insist(rate < 0, draw(weights), draw(weights));
                    took[call] = System.nanoTime() - due;
                    open.release();
                });
            }
        }
        Arrays.sort(took);
        System.out.printf(
                "%s, exponent %s: %.0f of %d a second; median %.1f ms, p99 %.1f, longest %.1f; %d failed%n",
                rate < 0 ? "plain updates" : "transfers",
                exponent,
                took.length * 1e9 / (System.nanoTime() - start),
                Math.abs(rate),
                took[took.length / 2] / 1e6,
                took[(int) (took.length * 0.99)] / 1e6,
                took[took.length - 1] / 1e6,
                failures.get());
    }

    private static int draw(double[] weights) {
        int found = Arrays.binarySearch(weights, ThreadLocalRandom.current().nextDouble(weights[weights.length - 1]));
        return found < 0 ? -found - 1 : found;
    }

    private void insist(boolean plain, int from, int to) {
        Options once = Options.DEFAULT.withIdempotencyKey(Long.toHexString(ThreadLocalRandom.current().nextLong()));
        if (plain) {
            repeat(() -> client.update("studio_folders", "grant", new Editor(from, 0), Void.class, once));
        } else {
            repeat(() -> client.update("members", "transfer", new Transfer(from, to, 1), Void.class, once));
            gains.decrementAndGet(from);
            gains.incrementAndGet(to);
        }
    }

    private void watchTotal(long until) {
        while (System.nanoTime() < until) {
            require("the total", members * CREDITS, repeat(() -> client.read("members", "total", members, Long.class)).result());
            LockSupport.parkNanos(20_000_000);
        }
    }

    /** Reads the balances of the first 20,000 members, who include the busiest. */
    private void audit() {
        int checked = Math.min(members, 20_000);
        IntStream.range(0, checked).parallel().forEach(id -> {
            long credits = repeat(() -> client.read("members", "credits", id, Long.class)).result();
            require("the balance of " + id, CREDITS + gains.get(id), credits);
        });
        System.out.println(checked + " balances are right");
    }

    private <T> T repeat(Supplier<T> call) {
        for (int tries = 1; ; tries++) {
            try {
                return call.get();
            } catch (CallException e) {
                if (failures.incrementAndGet() == 1 || tries == 20) {
                    System.out.println("a call failed: " + e.getMessage());
                }
                require("the calls that failed 20 times", 0, tries / 20);
                LockSupport.parkNanos(200_000_000);
            }
        }
    }

    private static void require(String what, long expected, long found) {
        if (found != expected) {
            System.out.println("WRONG: " + what + " is " + found + ", and not " + expected);
            System.exit(1);
        }
    }
}
