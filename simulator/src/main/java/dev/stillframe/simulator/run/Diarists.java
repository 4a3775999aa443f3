package dev.stillframe.simulator.run;

import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Settlement;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.diaries.Diary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Users of a {@link Diary}, and one program, who all send the same arguments, idempotency keys and names of calls. Each knows its own
 * entries, and holds every answer to them, also those of its watch. A user brings new claims with each try, as if its token had been renewed.
 */
final class Diarists {
    private static final int BOOKS = 3;

    /** Each of a user's shares of the room, for keys and for settled calls, holds at least so many, in the smallest heap. */
    private static final int SURELY_HELD = 10;

    private static final String CALL = "call";
    private static final Set<Code> PASSING =
            EnumSet.of(Code.UNAVAILABLE, Code.DEADLINE, Code.OVERLOADED, Code.OUTCOME_UNKNOWN);

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Dice dice;
    private final long gapMicros;
    private final List<Violation> violations = new ArrayList<>();
    private final List<Author> authors = List.of(
            new Author("web", null),
            new Author("web", "ann"),
            new Author("app", "ann"),
            new Author("web", "ann&login=1"),
            new Author("web", "bob"));
    private final List<WatchingClient> watchers = new ArrayList<>();
    private int busy;
    private final Map<String, Integer> meddled = new HashMap<>();
    private String callName = CALL;
    private boolean stopped;

    Diarists(SimulatedCluster cluster, Coverage coverage, Dice dice) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.dice = dice;
        this.gapMicros = dice.duration(10, 150);
    }

    void start() {
        callName = CallDates.dated(CALL, cluster);
        authors.forEach(author -> watchers.add(author.watcher()));
        watchers.forEach(WatchingClient::connect);
        letEachWrite();
    }

    private void letEachWrite() {
        busy = authors.size();
        authors.forEach(Author::write);
    }

    void stop() {
        stopped = true;
    }

    List<Violation> audit() {
        cluster.await("the last calls of users", () -> busy == 0);
        letEachWrite();
        cluster.await("one more entry of each user", () -> busy == 0);
        watchers.forEach(WatchingClient::stop);
        return violations;
    }

    /** Each step leads to the next, and the last back to the first. */
    private final class Author {
        private final String key;
        private final @Nullable String subject;
        private int updates;
        private int login;
        private boolean full;
        private @Nullable String token;

        Author(String key, @Nullable String subject) {
            this.key = key;
            this.subject = subject;
        }

        WatchingClient watcher() {
            List<Request> reads = List.of(request("open", null));
            int ownLogin = login;
            return new WatchingClient(
                    cluster,
                    coverage,
                    dice.split(),
                    reads,
                    view -> {
                        Response shown = view.answers().getFirst();
                        Diary.Page page =
                                shown instanceof Answer answer ? JsonCalls.resultOf(answer, Diary.Page.class) : null;
                        expect(
                                page != null
                                        && page.author().equals(name())
                                        && page.login() == ownLogin
                                        && page.entries() <= updates / BOOKS,
                                "watch",
                                shown);
                    },
                    violations::add);
        }

        private String name() {
            return subject == null ? Diary.PROGRAM : Diary.nameOf(user(subject));
        }

        void write() {
            if (full) {
                busy--;
                return;
            }
            updates++;
            int firstLogin = subject == null ? 0 : login + 1;
            Predicate<Failure> isAtLimit = failure -> subject != null
                    && updates > SURELY_HELD
                    && failure.message().contains("this user holds too many idempotency keys");
            send(this::entry, isAtLimit, response -> {
                if (response instanceof Failure failure && isAtLimit.test(failure)) {
                    full = true;
                    readRefusedEntry();
                    return;
                }
                expectOwnPage("write", response, firstLogin, login);
                coverage.add("updates_of_users", 1);
                repeat(firstLogin, login);
            });
        }

        private void readRefusedEntry() {
            send(() -> request("open", null), response -> {
                expect(
                        response instanceof Answer answer
                                && JsonCalls.resultOf(answer, Diary.Page.class).entries()
                                        == Math.ceilDiv(updates, BOOKS) - 1,
                        "read after a refused write",
                        response);
                updates--;
                read();
            });
        }

        private Request entry() {
            return request("write", "entry " + updates).asTryOf(callName);
        }

        private void repeat(int firstLogin, int lastLogin) {
            boolean settles = dice.chance(0.5);
            send(() -> settles ? entry().settling() : entry(), response -> {
                expectOwnPage("retry", response, firstLogin, lastLogin);
                read();
            });
        }

        private void read() {
            send(() -> request("open", null), response -> {
                expectOwnPage("read", response, login, login);
                trespass();
            });
        }

        private void trespass() {
            boolean burns = subject != null && dice.chance(0.3);
            send(() -> burns ? request("burn", "fire") : request("cover", null), response -> {
                boolean refused = response instanceof Failure failure && failure.code() == Code.UNAUTHORIZED;
                expect(subject == null ? response instanceof Answer : refused, "call of a program's method", response);
                meddle();
            });
        }

        /** A user who has written nothing settles this author's last call, or a later one. */
        private void meddle() {
            var stranger = new Author(key, "eve");
            stranger.updates = updates + dice.between(0, 2);
            Predicate<Failure> isAtLimit = failure -> meddled.getOrDefault(key, 0) >= SURELY_HELD
                    && failure.message().contains("has settled too many calls");
            send(() -> stranger.entry().settling(), isAtLimit, response -> {
                boolean limited = response instanceof Failure failure && isAtLimit.test(failure);
                meddled.merge(key, 1, Integer::sum);
                stranger.expect(
                        limited
                                || (response instanceof Answer answer
                                        && Arrays.equals(answer.json(), Settlement.NOT_RUN.json())),
                        "settling of another's call",
                        response);
                if (stopped || !violations.isEmpty()) {
                    busy--;
                } else {
                    cluster.timeline().after((long) (dice.random().nextDouble(2) * gapMicros), this::write);
                }
            });
        }

        private Request request(String method, @Nullable String idempotencyKey) {
            login += subject == null ? 0 : 1;
            String caller = subject == null ? key : Caller.of(user(subject)).key();
            byte[] book = JsonCalls.bytesOf(updates % BOOKS);
            return new Request(
                    idempotencyKey != null,
                    "diary",
                    method,
                    book,
                    token,
                    0,
                    Consistency.FRAME,
                    idempotencyKey,
                    false,
                    false,
                    caller,
                    false);
        }

        private User user(String name) {
            return new User(key, name, Map.of("login", List.of(Integer.toString(login))));
        }

        private void expectOwnPage(String call, Response response, int firstLogin, int lastLogin) {
            if (!(response instanceof Answer answer)
                    || !Json.parse(answer.json()).has("result")) {
                expect(false, call, response);
                return;
            }
            token = Json.parse(answer.json()).path("token").asText();
            Diary.Page page = JsonCalls.resultOf(answer, Diary.Page.class);
            expect(
                    page.author().equals(name())
                            && page.entries() == Math.ceilDiv(updates, BOOKS)
                            && page.login() >= firstLogin
                            && page.login() <= lastLogin,
                    call,
                    response);
        }

        private void expect(boolean right, String call, Response response) {
            if (!right) {
                String how = "at update " + updates + " of " + subject + " of " + key + ", a " + call + " got "
                        + (response instanceof Answer answer ? Json.parse(answer.json()) : response);
                cluster.trace().note(() -> how);
                violations.add(new Violation(Rule.USERS_STAY_APART, how));
            }
        }
    }

    private void send(Supplier<Request> request, Consumer<Response> done) {
        send(request, _ -> false, done);
    }

    private void send(Supplier<Request> request, Predicate<Failure> lasts, Consumer<Response> done) {
        cluster.submit(dice.pick(cluster.machines()).node(), request.get(), response -> {
            boolean misdated = CallDates.isMisdated(response);
            callName = misdated ? CallDates.dated(CALL, cluster) : callName;
            if (misdated
                    || (response instanceof Failure failure
                            && PASSING.contains(failure.code())
                            && !lasts.test(failure))) {
                cluster.timeline().after(dice.duration(5, 200), () -> send(request, lasts, done));
            } else {
                done.accept(response);
            }
        });
    }
}
