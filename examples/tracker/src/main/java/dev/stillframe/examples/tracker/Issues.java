package dev.stillframe.examples.tracker;

import dev.stillframe.api.Exposed;
import dev.stillframe.api.Index;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Outcome;
import dev.stillframe.api.Read;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.api.Service;
import dev.stillframe.api.ShardKey;
import dev.stillframe.api.Table;
import dev.stillframe.api.Update;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.List;
import java.util.Optional;

/** Each organisation's issues. No list and no unique key here needs another organisation's shard. */
@Service(name = "issues", shards = 4)
public final class Issues {
    private static final int PAGE_ROWS = 50;
    private static final int DIGEST_ROWS = 10;
    private static final LocalTime NIGHT = LocalTime.of(2, 0);

    public enum Status {
        OPEN,
        DOING,
        DONE
    }

    public record Id(String org, long number) {}

    /** Priority 1 comes first. An alias, such as {@code login-bug}, is unique in its organisation. */
    public record Issue(String title, Status status, int priority, Optional<String> assignee, Optional<String> alias) {}

    record ByStatus(String org, Status status, int priority) {}

    record ByAssignee(String org, String assignee, Status status, int priority) {}

    record Alias(String org, String alias) {}

    static final Table<Id, Issue> ISSUES =
            Table.of("issues", Id.class, Issue.class).shardedBy("org");
    static final Table<String, Long> NUMBERS =
            Table.of("numbers", String.class, Long.class).shardedByKey();

    static final Index<ByStatus, Id, Issue> BY_STATUS = ISSUES.index(
                    "by_status",
                    ByStatus.class,
                    (id, issue) -> new ByStatus(id.org(), issue.status(), issue.priority()))
            .local();
    static final Index<ByAssignee, Id, Issue> BY_ASSIGNEE = ISSUES.index(
                    "by_assignee",
                    ByAssignee.class,
                    (id, issue) -> issue.assignee()
                            .map(user -> new ByAssignee(id.org(), user, issue.status(), issue.priority()))
                            .orElse(null))
            .local();
    static final Index<Alias, Id, Issue> BY_ALIAS = ISSUES.index(
                    "by_alias",
                    Alias.class,
                    (id, issue) -> issue.alias()
                            .map(alias -> new Alias(id.org(), alias))
                            .orElse(null))
            .local()
            .unique();

    public record Create(@ShardKey String org, String actor, Issue issue) {}

    public record Edit(@ShardKey String org, String actor, long number, Issue issue) {}

    public record Board(
            @ShardKey String org, String actor, Status status, Optional<String> assignee, Optional<String> after) {}

    public record Lookup(@ShardKey String org, String actor, String alias) {}

    public record Night(@ShardKey String org, String zone) {}

    private Issues() {}

    @Exposed
    public static long create(Update cx, Create create) {
        Orgs.requireMember(cx, create.org(), create.actor());
        if (cx.call(Billing::isSuspended, create.org())) {
            throw new Rejected("unpaid", "an invoice is unpaid");
        }
        long number = cx.get(NUMBERS, create.org()).orElse(0L) + 1;
        cx.put(NUMBERS, create.org(), number);
        cx.put(ISSUES, new Id(create.org(), number), create.issue());
        return number;
    }

    @Exposed
    public static void edit(Update cx, Edit edit) {
        Orgs.requireMember(cx, edit.org(), edit.actor());
        var id = new Id(edit.org(), edit.number());
        if (cx.get(ISSUES, id).isEmpty()) {
            throw new Rejected("missing", "there is no such issue");
        }
        cx.put(ISSUES, id, edit.issue());
    }

    /** By priority, and then by number. */
    @Exposed
    public static IndexPage<Id, Issue> board(Read cx, Board board) {
        Orgs.requireMember(cx, board.org(), board.actor());
        IndexRange<Id, Issue> range = board.assignee()
                .map(user -> BY_ASSIGNEE.withPrefix(board.org(), user, board.status()))
                .orElse(BY_STATUS.withPrefix(board.org(), board.status()));
        return cx.scan(range.after(board.after().orElse(null)), PAGE_ROWS);
    }

    @Exposed
    public static Optional<Row<Id, Issue>> byAlias(Read cx, Lookup lookup) {
        Orgs.requireMember(cx, lookup.org(), lookup.actor());
        return cx.scan(BY_ALIAS.at(new Alias(lookup.org(), lookup.alias())), 1).rows().stream()
                .findFirst();
    }

    /** Where the clocks skip 02:00 the digest goes out an hour later, and where they show it twice, at the first. */
    public static void awaitNight(Update cx, Night night) {
        ZoneId zone = ZoneId.of(night.zone());
        LocalDate today = LocalDate.ofInstant(cx.now(), zone);
        ZonedDateTime next = today.atTime(NIGHT).atZone(zone);
        if (!next.toInstant().isAfter(cx.now())) {
            next = today.plusDays(1).atTime(NIGHT).atZone(zone);
        }
        var _ = cx.sendAt(next.toInstant(), Issues::sendDigest, night);
    }

    public static void sendDigest(Update cx, Night night) {
        List<Long> urgent = cx.scan(BY_STATUS.withPrefix(night.org(), Status.OPEN), DIGEST_ROWS).rows().stream()
                .map(row -> row.key().number())
                .toList();
        if (!urgent.isEmpty()) {
            String json = "{\"org\": \"%s\", \"at\": \"%s\", \"urgent\": %s}"
                    .formatted(night.org(), cx.now().atZone(ZoneId.of(night.zone())), urgent);
            cx.post("mail", "/digests", json, Issues::mailed, night.org());
        }
        awaitNight(cx, night);
    }

    public static void mailed(Update cx, String org, Outcome<String> outcome) {
        if (outcome instanceof Outcome.Failed<String> failed) {
            cx.log("the digest of " + org + " failed as " + failed.code());
        }
    }
}
