package dev.stillframe.core.updates.submit;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.StoredType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.codec.FormerFields;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.ErasureReport;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Judges the names that a deployment is told to erase, or to let expire. It goes by types and not by data, so that one command does on every
 * cluster that has run the same jars, and can be repeated.
 */
final class ErasedNames {
    private static final int MOST = 100;
    private static final int MOST_SHOWN_CHARS = 200;

    private ErasedNames() {}

    /** What the jar alone shows to be wrong. Empty if nothing is. */
    static String problemsWith(Consent consent, Program program) {
        List<String> names = consent.erased();
        if (names.size() > MOST) {
            return "one deployment can erase " + MOST + " fields at most";
        }
        List<Codec> stored = StoredType.allOf(program).map(StoredType::codec).toList();
        Stream<String> ofFields = names.stream()
                .flatMap(name -> Stream.ofNullable(FormerFields.whyNotErasable(name, stored))
                        .map(reason -> cannotErase(name, reason)));
        List<String> expiring = program.services().stream()
                .flatMap(service -> service.declaredTables().stream())
                .filter(table -> table.expiry() != null)
                .map(TableType::toString)
                .toList();
        Stream<String> ofTables = consent.expiring().stream()
                .filter(name -> !expiring.contains(name))
                .map(name -> "cannot expire " + shown(name)
                        + ": name a table that has an expiry in this jar, which are " + expiring);
        return Stream.concat(ofFields, ofTables).collect(Collectors.joining("\n"));
    }

    /** A refusal for each name that is not among those that some group has on record. */
    static List<Failure> neverHad(List<String> names, List<String> known) {
        return names.stream()
                .filter(name -> !known.contains(name))
                .map(name -> new Failure(
                        Code.BAD_REQUEST,
                        cannotErase(name, "no version that this cluster has run had that field; check the name")))
                .toList();
    }

    /** A refusal of a release that has a field which only some groups have erased: old values would show in the others' rows. */
    static Optional<Failure> halfErased(Release release, List<ErasureReport> reports) {
        return reports.stream()
                .sorted(Comparator.comparingInt(ErasureReport::group))
                .flatMap(erased -> reports.stream()
                        .filter(other -> other.hasMissedErasureOf(erased))
                        .map(behind -> new Failure(
                                Code.BAD_REQUEST,
                                release.application() + " cannot be deployed: it has "
                                        + String.join(" and ", erased.returning())
                                        + ", which was erased in " + Topology.groupName(erased.group()) + " but not in "
                                        + Topology.groupName(behind.group())
                                        + ", so only some rows would have their old values."
                                        + " First deploy the jar that lacks it again, with --erase "
                                        + String.join(" --erase ", erased.returning())
                                        + ". If that jar is refused, build this one without what was erased,"
                                        + " and deploy that first, with the same --erase")))
                .findFirst();
    }

    private static String cannotErase(String name, String reason) {
        return "cannot erase " + shown(name) + ": " + reason;
    }

    private static String shown(String name) {
        return name.substring(0, Math.min(name.length(), MOST_SHOWN_CHARS));
    }
}
