package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.JsonMeaning;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Invocation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.reads.chain.Chain;
import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.GroupState;
import dev.stillframe.core.reads.chain.Lookup;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.ScannedRows;
import dev.stillframe.core.reads.chain.Source;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.sandbox.NamesOfZones;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs a read again, with the code that a node runs it with, on nothing but proven rows. */
final class Rerun implements Source {
    private final Settings settings;
    private final Map<Integer, ProvenGroup> groups;
    private final boolean strict;
    private final boolean exact;
    private final Map<Deployment, Catalog> catalogs = new LinkedHashMap<>();
    private final Set<String> missingJars = new TreeSet<>();
    private Catalog opening = Catalog.EMPTY;
    private @Nullable String gap;

    /**
     * @param settings those of the node that answered, without its secrets
     * @param exact whether it runs by the rules of the proof's own release, so that the order of maps must be the same too
     */
    Rerun(Settings settings, Map<Integer, ProvenGroup> groups, Releases releases, boolean strict, boolean exact)
            throws InvalidProof {
        this.settings = settings;
        this.strict = strict;
        this.exact = exact;
        this.groups = groups;
        for (Map.Entry<Integer, ProvenGroup> group : groups.entrySet()) {
            Deployment deployment = deploymentOf(group.getKey(), group.getValue());
            catalogs.put(deployment, releases.catalogOf(deployment));
            deployment.releases().stream()
                    .filter(release -> !releases.has(release))
                    .forEach(
                            release -> missingJars.add(release.application() + " (SHA-256 " + release.version() + ")"));
        }
    }

    /** Returns the result, if any way in which the node may have begun the read leads to its answer. */
    JsonValue reproduce(SavedAnswer answer, List<Integer> firstGroups) throws InvalidProof {
        Proof.Call call = answer.proof().call();
        InvalidProof first = null;
        String firstDifference = null;
        for (Chain.Opening bind : openingsOf(answer.proof(), firstGroups)) {
            // Any release that knows the method will find its group, whose own release then takes over.
            // But around a move some name a group that the read did not use.
            for (Catalog catalog : catalogs.values()) {
                if (binds(bind, catalog)) {
                    try {
                        Chain chain = runFrom(catalog, bind, call, answer.frame());
                        JsonValue result = resultOf(chain);
                        String difference = difference(answer, result, chain);
                        if (difference == null) {
                            return result;
                        }
                        firstDifference = firstDifference == null ? difference : firstDifference;
                    } catch (InvalidProof e) {
                        first = first == null ? e : first;
                    }
                }
            }
        }
        if (firstDifference != null) {
            throw new InvalidProof(firstDifference);
        }
        throw first != null
                ? first
                : refused("no release that the proof names takes this call of " + call.service() + "." + call.method());
    }

    /** Whether another of those ways leads to another answer. Either could then be an edit of the other. */
    boolean mayGiveAnother(SavedAnswer answer, List<Integer> firstGroups) {
        return openingsOf(answer.proof(), firstGroups).stream()
                .anyMatch(bind -> catalogs.values().stream()
                        .anyMatch(catalog -> binds(bind, catalog) && differs(answer, catalog, bind)));
    }

    private boolean differs(SavedAnswer answer, Catalog catalog, Chain.Opening bind) {
        try {
            Chain chain = runFrom(catalog, bind, answer.proof().call(), answer.frame());
            return difference(answer, resultOf(chain), chain) != null;
        } catch (InvalidProof _) {
            return false; // The proof has every row of the way that the node took.
        }
    }

    private @Nullable String difference(SavedAnswer answer, JsonValue result, Chain chain) {
        if (!result.sameAs(answer.result(), exact ? new JsonMeaning(chain.resultType()) : JsonMeaning.LOOSE)) {
            return "the result is not what the code computes from the proven rows"
                    + (result.sameAs(answer.result(), JsonMeaning.LOOSE)
                            ? ", since a map has another order or a decimal another scale: save answers as they arrive"
                            : "");
        }
        return chain.subReads() == answer.subReads()
                ? null
                : "the read makes " + chain.subReads() + " sub-reads, not " + answer.subReads();
    }

    private static JsonValue resultOf(Chain chain) throws InvalidProof {
        try {
            return JsonValue.parse(chain.toJson(_ -> {})).get("result");
        } catch (Refusal e) {
            throw new InvalidProof("the read's result cannot be written: " + e.getMessage());
        }
    }

    private List<Chain.Opening> openingsOf(Proof proof, List<Integer> firstGroups) {
        Proof.Call call = proof.call();
        Request request =
                Request.read(call.service(), call.method(), call.argument().getBytes(UTF_8), null);
        return firstGroups.stream()
                .map(first -> settings.hasGroup() ? settings.group() : first)
                .<Chain.Opening>map(near -> catalog ->
                        onShard(proof.shard(), catalog, Arguments.bindPast(request, catalog, settings.limits(), near)))
                .toList();
    }

    /** The node's word counts only where the call has left the choice to it, and only among the shards of that service. */
    private static Invocation onShard(@Nullable String picked, Catalog catalog, Invocation call) throws Refusal {
        if (picked == null || !call.anyShard()) {
            return call;
        }
        Shard shard = catalog.shard(picked);
        if (!shard.service().equals(call.shard().service())) {
            throw new Refusal(Code.BAD_REQUEST, picked + " is no shard of the service that was called");
        }
        return new Invocation(shard, call.method(), call.argument());
    }

    private Chain runFrom(Catalog catalog, Chain.Opening bind, Proof.Call call, long frame) throws InvalidProof {
        opening = catalog;
        gap = null;
        Chains chains = new Chains(
                settings, this, Memory.ofHeap(Long.MAX_VALUE / 2), new Counters(), () -> 0, ServiceLog.STANDARD);
        Terms terms = new Terms(frame, Long.MAX_VALUE, Trail.outside(call.caller()), Budget.of(settings.limits()));
        Chain chain = chains.start(terms, Extras.NONE, bind, () -> {});
        chain.advance();
        if (gap != null) {
            throw new InvalidProof(gap);
        }
        Failure failure = chain.failure();
        if (failure != null) {
            throw refused("the read fails when it is run again, with "
                    + failure.code().label() + ": " + failure.message());
        }
        return chain;
    }

    @Override
    public @Nullable GroupState stateOf(int number, long frame) {
        ProvenGroup group = groups.get(number);
        return group == null
                ? null
                : new GroupState(group.height(), catalog(group.rows().get(Deployment.key())));
    }

    @Override
    public @Nullable Decoder find(int group, byte[] key, int length, long frame) {
        byte[] wanted = Arrays.copyOf(key, length);
        ProvenGroup shown = groups.get(group);
        if (shown != null && !shown.maySkew() && Arrays.equals(wanted, Skew.key())) {
            return NO_ROW;
        }
        return proven(group, rows -> {
            byte[] value = rows.get(wanted);
            return value == null ? NO_ROW : new Decoder(value);
        });
    }

    @Override
    public boolean scan(int group, Range range, long frame, long maxBytes, ScannedRows into) {
        List<Entry> found = proven(group, rows -> range.scan(rows, maxBytes));
        if (found != null) {
            into.set(found);
        }
        return found != null;
    }

    /** What the proof lacks is left unanswered. An exception would reach the service's code, which could catch it. */
    @Override
    public void fetch(Lookup lookup) {
        String name = Topology.groupName(lookup.group());
        gap = groups.containsKey(lookup.group())
                ? "the read needs rows of " + name + " that the proof leaves out"
                : "the read needs " + name + ", which the proof leaves out";
    }

    @Override
    public Catalog catalog(byte @Nullable [] deployment) {
        return Objects.requireNonNull(catalogs.get(Deployment.of(deployment)));
    }

    @Override
    public Catalog likelyCatalog() {
        return opening;
    }

    @Override
    public void load(byte @Nullable [] deployment, long deadlineAt, Runnable lacking, Runnable loaded) {
        throw new IllegalStateException("every release that a proof names is loaded before its read runs");
    }

    @Override
    public void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
        throw new IllegalStateException("a proof holds every row, so no call moves");
    }

    @Override
    public boolean isStrict() {
        return strict;
    }

    @Override
    public NamesOfZones namesOfZones() {
        return NamesOfZones.PARSED;
    }

    @Override
    public @Nullable String trouble(int group) {
        return null;
    }

    private <T> @Nullable T proven(int number, Function<Rows, T> look) {
        ProvenGroup group = groups.get(number);
        try {
            return group == null ? null : look.apply(group.rows());
        } catch (MalformedException _) {
            return null;
        }
    }

    private InvalidProof refused(String why) {
        return new InvalidProof(
                missingJars.isEmpty() ? why : why + ". No jar was given for " + String.join(" or ", missingJars));
    }

    private static boolean binds(Chain.Opening opening, Catalog catalog) {
        try {
            opening.bind(catalog);
            return true;
        } catch (Refusal e) {
            return false;
        }
    }

    private static Deployment deploymentOf(int number, ProvenGroup group) throws InvalidProof {
        try {
            return Deployment.of(group.rows().get(Deployment.key()));
        } catch (MalformedException e) {
            throw new InvalidProof("the proof does not show which code " + Topology.groupName(number) + " ran");
        }
    }
}
