package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.FakeContext;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.sandbox.guest.MeteredQueue;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.TreeSet;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The platform shares or copies a value as it likes, so a priority queue must not show which it did. */
class SharedMembersTest {
    private record Job(int id) {}

    @Test
    void removalsLeaveTheSameOrderForSharedMembersAsForCopies() throws InvalidApplication {
        String source = """
                record Job(int id) {}
                static String order(boolean shared) {
                    var known = new HashMap<Integer, Job>();
                    var queue = new PriorityQueue<Job>(Comparator.comparingInt(job -> job.id() / 10));
                    for (int id : List.of(13, 32, 11, 23, 32, 12, 13)) queue.add(shared ? known.computeIfAbsent(id, Job::new) : new Job(id));
                    var seen = new HashSet<Job>();
                    for (var each = queue.iterator(); each.hasNext(); ) if (!seen.add(each.next())) each.remove();
                    return queue.getClass().getSimpleName() + queue;
                }
                public static boolean run(Read cx) {
                    return order(true).equals(order(false)) && order(true).startsWith("PriorityQueue[");
                }
                """;
        assertThat(FakeContext.of(source).run("run", null)).isEqualTo(true);
    }

    @Test
    void itDoesWhatTheJdksDoesWithCopies() {
        var random = new Random(1);
        var first = new TreeSet<Job>(Comparator.comparingInt(job -> -job.id() / 2));
        first.addAll(List.of(new Job(1), new Job(4), new Job(9)));
        var jdks = new PriorityQueue<>(first);
        var boxed = new MeteredQueue<>(new MeteredQueue<>(first));
        for (int step = 0; step < 5_000; step++) {
            int id = random.nextInt(12);
            List<Function<PriorityQueue<Job>, Object>> steps = List.of(
                    queue -> queue.add(new Job(id)),
                    queue -> queue.addAll(List.of(new Job(id), new Job(id), new Job(id + 1))),
                    queue -> queue.offer(new Job(id)),
                    queue -> queue.peek() + " " + queue.poll(),
                    queue -> queue.contains(new Job(id)) + " " + queue.remove(new Job(id)),
                    queue -> queue.removeAll(List.of(new Job(id))),
                    queue -> queue.stream().toList(),
                    queue -> List.of(queue.toArray(new Job[0])),
                    queue -> removeWhileIterating(queue, id));
            var next = steps.get(random.nextInt(steps.size()));

            assertThat(next.apply(boxed)).isEqualTo(next.apply(jdks));
            assertThat(boxed.toArray()).isEqualTo(jdks.toArray());
        }
    }

    private static String removeWhileIterating(PriorityQueue<Job> queue, int id) {
        var met = new StringBuilder();
        for (Iterator<Job> each = queue.iterator(); each.hasNext(); ) {
            Job job = each.next();
            met.append(job);
            if (job.id() == id) {
                each.remove();
            }
        }
        return met.toString();
    }
}
