package dev.stillframe.core.group.catalog;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The releases that a group has been given, and has neither activated nor seen refused. It is one row of the state. */
public final class Candidates {
    private static final int MOST = 16;

    /**
     * A release, and its fence: between two stamps, the group stores nothing that the release could not read.
     *
     * @param epoch the regime's when the fence went up. Rows that a move brings later have not passed it
     * @param checked whether the release has also read all that was stored before the fence
     * @param consent what its deployment gives up, which passes both the fence and that reading
     */
    public record Candidate(
            Release release, long fromStamp, long untilStamp, long epoch, boolean checked, Consent consent) {
        public static Candidate unfenced(Release release) {
            return new Candidate(release, 0, 0, 0, false, Consent.NONE);
        }

        Candidate with(Consent given) {
            return new Candidate(release, fromStamp, untilStamp, epoch, checked, given);
        }

        boolean isOf(Release other, Consent given) {
            return release.equals(other) && consent.equals(given);
        }

        public boolean isFencedAt(long stamp) {
            return stamp < untilStamp;
        }
    }

    private Candidates() {}

    public static List<Candidate> of(Rows state) {
        byte[] row = state.get(key());
        if (row == null) {
            return List.of();
        }
        var in = new Decoder(row);
        List<Candidate> all = in.list(
                _ -> new Candidate(Release.read(in), in.varint(), in.varint(), in.varint(), in.bool(), Consent.NONE));
        // What each erases may follow the list, and then what each lets expire.
        List<Candidate> erasing = all.stream()
                .map(each -> each.with(new Consent(namesIn(in), List.of())))
                .toList();
        return erasing.stream()
                .map(each -> each.with(new Consent(each.consent().erased(), namesIn(in))))
                .toList();
    }

    private static List<String> namesIn(Decoder in) {
        return in.remaining() == 0 ? List.of() : in.list(Decoder::string);
    }

    /** Tries of one release that give up different things each have their own fence and verdict. */
    public static @Nullable Candidate find(Rows state, Release release, Consent consent) {
        return of(state).stream()
                .filter(candidate -> candidate.isOf(release, consent))
                .findAny()
                .orElse(null);
    }

    /** Whether other groups may run a newer release of an application already. */
    public static boolean hasOneFor(Rows state, String application) {
        return of(state).stream()
                .anyMatch(candidate -> candidate.release().application().equals(application));
    }

    public static void put(WritableRows state, Candidate candidate) {
        List<Candidate> all = new ArrayList<>(of(state));
        all.removeIf(other -> other.isOf(candidate.release(), candidate.consent()));
        all.add(candidate);
        store(state, all.subList(Math.max(0, all.size() - MOST), all.size()));
    }

    public static void withdraw(WritableRows state, Release release) {
        remove(state, candidate -> candidate.release().equals(release));
    }

    /** Forgets a release that is activated, and the others of its application. It held the group, so they must begin again. */
    public static void activated(WritableRows state, Release release) {
        remove(state, other -> other.release().application().equals(release.application()));
    }

    private static void remove(WritableRows state, Predicate<Candidate> which) {
        List<Candidate> all = new ArrayList<>(of(state));
        if (all.removeIf(which)) {
            store(state, all);
        }
    }

    private static void store(WritableRows state, List<Candidate> all) {
        if (all.isEmpty()) {
            state.delete(key());
            return;
        }
        Encoder row = new Encoder().list(all, (candidate, out) -> {
            candidate.release().write(out);
            out.varint(candidate.fromStamp()).varint(candidate.untilStamp());
            out.varint(candidate.epoch()).bool(candidate.checked());
        });
        if (all.stream().anyMatch(candidate -> !candidate.consent().equals(Consent.NONE))) {
            all.forEach(candidate -> row.list(candidate.consent().erased(), (name, out) -> out.string(name)));
            all.forEach(candidate -> row.list(candidate.consent().expiring(), (name, out) -> out.string(name)));
        }
        state.put(key(), row.toBytes());
    }

    /** No application has the empty name. */
    private static byte[] key() {
        return PlatformRow.CANDIDATES.key().toBytes();
    }
}
