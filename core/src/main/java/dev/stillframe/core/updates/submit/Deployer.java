package dev.stillframe.core.updates.submit;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.CodeGrowth;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.ErasureReport;
import dev.stillframe.core.group.catalog.Holdings;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.frame.Tokens;
import dev.stillframe.core.runtime.host.KeyRights;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.survey.CodeRoom;
import dev.stillframe.core.runtime.survey.JarSize;
import dev.stillframe.core.runtime.survey.Survey;
import dev.stillframe.core.runtime.survey.Vitals;
import dev.stillframe.core.sandbox.NamesOfZones;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deploys an application in two rounds. Every group stores the jar first, because any node may have to run a release
 * as soon as one group has activated it. Between the rounds, busy readers rehearse it.
 */
public final class Deployer {
    private static final long ROUND_MICROS = 30_000_000;
    private static final long WITHDRAWAL_MICROS = 2_000_000;

    /** So many constants could add up with those that other nodes are deploying. */
    private static final long FEW_CONSTANT_BYTES = 1 << 20;

    private final Node node;
    private final Submissions submissions;
    private final Tokens tokens;
    private final Survey survey;
    private final Cues cues;
    /** Whether its one command has had its outcome. */
    private boolean ended;

    /** Whether another command has been waiting for one of its groups. */
    private boolean hurried;

    /** What its jar does to the clients of any version that a group runs. */
    private final Set<String> breaks = new LinkedHashSet<>();

    private String zones = "";
    private boolean keepsCallers;
    private long keyMark = KeyRights.NO_MARK;

    public Deployer(Node node, Submissions submissions, Tokens tokens, Survey survey, Cues cues) {
        this.survey = survey;
        this.cues = cues;
        this.node = node;
        this.submissions = submissions;
        this.tokens = tokens;
    }

    /** Sets whether it refuses a jar that could fail the running version's clients. Otherwise its answer lists how. */
    public Deployer keepingCallers(boolean keep) {
        keepsCallers = keep;
        return this;
    }

    /** Sets the client key that has asked for its command. */
    public Deployer forKey(long mark) {
        keyMark = mark;
        return this;
    }

    private record Checked(
            @Nullable Release release, @Nullable JarSize size, Failure refusal) {}

    /** A group's answer in the first round. */
    private record Reserved(
            ErasureReport erasures,
            long attempt,
            boolean runsAny,
            boolean rollback,
            List<String> knownFields,
            List<String> breaks,
            String zones) {
        static Reserved of(Answer answer) {
            var in = new Decoder(answer.json());
            return new Reserved(
                    ErasureReport.read(in),
                    in.i64(),
                    in.bool(),
                    in.bool(),
                    in.list(Decoder::string),
                    in.list(Decoder::string),
                    in.string());
        }
    }

    public static Failure noMemoryFor(byte[] jar, String who) {
        return Overload.MEMORY.failure(who + " has no memory now to pass on a jar of " + (jar.length >> 10)
                + " KiB: try again, make the jar smaller, or give the nodes a larger heap");
    }

    /**
     * Answers once every group runs the jar.
     *
     * @param past the versions that this node knows to have run
     */
    public void deploy(
            byte[] jar, int spread, Consent consent, Catalogs catalogs, List<String> past, Consumer<Response> done) {
        boolean same = spread == Release.SAME_SPREAD;
        if (!same && (spread < 1 || spread > Release.MAX_SPREAD)) {
            done.accept(new Failure(Code.BAD_REQUEST, "the spread must be from 1 to " + Release.MAX_SPREAD));
            return;
        }
        if (HeapBytes.of(jar.length) > node.memory().mostCarriedBytes()) {
            done.accept(noMemoryFor(jar, node.topology().nodeName(node.self())));
            return;
        }
        long roomBytes = catalogs.makeRoom();
        List<Placement> loaded = catalogs.loadedPlacements();
        Homes homes = catalogs.newest().homes();
        node.host()
                .bulkWorker()
                .submit(
                        () -> check(jar, same ? 1 : spread, consent, catalogs, past, loaded, homes, roomBytes),
                        checked -> {
                            node.timers().refresh();
                            Release release = checked.release();
                            if (release == null) {
                                done.accept(checked.refusal());
                                return;
                            }
                            if (same && catalogs.spreadOf(release.application()) > 1) {
                                deploy(jar, catalogs.spreadOf(release.application()), consent, catalogs, past, done);
                                return;
                            }
                            var install = new Command.Install(release, jar, consent);
                            JarSize size = Objects.requireNonNull(checked.size());
                            List<JarSize> underWay = List.copyOf(catalogs.deploying());
                            List<Placement> running = catalogs.runningPlacements();
                            Function<Stream<JarSize>, CodeGrowth> growth = elsewhere -> CodeGrowth.of(
                                    size,
                                    running,
                                    homes,
                                    Stream.concat(underWay.stream(), elsewhere).toList());
                            catalogs.deploying().add(size);
                            Consumer<Response> end = response -> {
                                catalogs.deploying().remove(size);
                                done.accept(response);
                            };
                            ifAllHaveRoom(
                                    release,
                                    growth,
                                    end,
                                    () -> inEveryGroup((groups, then) -> install(groups, install, then), ending(end)));
                        });
    }

    /**
     * No node can refuse a jar that is in its log, so all are asked first. One that is silent is trusted only with about as much as
     * all applications have now, so that a fix can be deployed during an outage. A node tells of a jar before it asks about it, so of two
     * that are deployed at once, at least one counts the other.
     */
    private void ifAllHaveRoom(
            Release release,
            Function<Stream<JarSize>, CodeGrowth> growthBeside,
            Consumer<Response> refused,
            Runnable then) {
        CodeGrowth alone = growthBeside.apply(Stream.empty());
        if (alone.constants().ownBytes() <= FEW_CONSTANT_BYTES && alone.fitsEveryNode()) {
            then.run();
            return;
        }
        survey.inquire(answers -> {
            CodeGrowth growth = growthBeside.apply(node.topology().nodeNumbers().stream()
                    .filter(peer -> peer != node.self())
                    .flatMap(peer -> Stream.ofNullable(answers.get(peer)))
                    .flatMap(answer -> answer.codeRoom().jars().stream()));
            node.topology().nodeNumbers().stream()
                    .filter(_ -> !growth.fitsEveryNode())
                    .flatMap(peer -> objectionOf(peer, answers.get(peer), release, growth).stream())
                    .findFirst()
                    .ifPresentOrElse(why -> refused.accept(new Failure(Code.BAD_REQUEST, why)), then);
        });
    }

    private Optional<String> objectionOf(int peer, @Nullable Vitals answer, Release release, CodeGrowth growth) {
        String name = node.topology().nodeName(peer);
        CodeGrowth.Sizes constants = growth.constants();
        if (answer == null) {
            return growth.takesAStep()
                    ? Optional.of(name + " does not answer, and may have no room for the "
                            + ((constants.ownBytes() + constants.othersBytes()) >> 20)
                            + " MiB of constants that all applications would have. Start or replace that node first")
                    : Optional.empty();
        }
        CodeRoom room = answer.codeRoom();
        return room.fits(release.version(), growth.arrivingConstantBytes())
                ? growth.excessOn(name, room.shareBytes())
                        .or(() -> growth.excessOfShardsOn(name, room.shareForShardsBytes()))
                        .map(why -> "the jar of " + release.application() + " was refused: " + why)
                : Optional.of(noRoomOn(peer, room.bytes()));
    }

    private String noRoomOn(int peer, long roomBytes) {
        return "Beside its rows and the running code, " + node.topology().nodeName(peer) + " has only "
                + (roomBytes >> 20)
                + " MiB for a jar's constants. Keep large data in a Table, or give the nodes a larger heap";
    }

    /** It starts again if the groups have changed meanwhile. A refusal then no longer means that nothing was done. */
    private void inEveryGroup(BiConsumer<List<Integer>, Consumer<Response>> rounds, Consumer<Response> done) {
        List<Integer> groups = node.topology().groupNumbers();
        rounds.accept(groups, first -> {
            if (groups.equals(node.topology().groupNumbers())) {
                done.accept(first);
                return;
            }
            inEveryGroup(rounds, again -> {
                boolean begun = !(first instanceof Failure refusal) || refusal.code() == Code.OUTCOME_UNKNOWN;
                if (!begun || !(again instanceof Failure failure)) {
                    done.accept(again);
                } else if (failure.code() == Code.NOT_FOUND && first instanceof Answer) {
                    done.accept(first);
                } else {
                    done.accept(new Failure(
                            Code.OUTCOME_UNKNOWN,
                            "the groups changed meanwhile, so run this again: " + failure.message()));
                }
            });
        });
    }

    private void install(List<Integer> groups, Command.Install install, Consumer<Response> done) {
        Release release = install.release();
        gather(groups, install, 0, ROUND_MICROS, (replies, installed) -> {
            List<Reserved> reserved = replies.values().stream()
                    .filter(Answer.class::isInstance)
                    .map(reply -> Reserved.of((Answer) reply))
                    .toList();
            List<Failure> failures =
                    reserved.size() < replies.size() ? failuresAmong(replies) : refusalsOfErasures(install, reserved);
            reserved.forEach(each -> breaks.addAll(each.breaks()));
            zones = reserved.isEmpty() ? zones : reserved.getFirst().zones();
            if (failures.isEmpty() && keepsCallers && !breaks.isEmpty()) {
                failures = List.of(new Failure(
                        Code.BAD_REQUEST,
                        release.application() + " is not deployed, since it could break callers:\n"
                                + String.join("\n", breaks)));
            }
            if (failures.isEmpty()) {
                boolean anyRuns = reserved.stream().anyMatch(Reserved::runsAny);
                Runnable secondRound = () ->
                        activate(groups, new Command.Activate(release, anyRuns, install.consent()), installed, done);
                if (anyRuns) {
                    cues.await(release, reserved.stream().anyMatch(Reserved::rollback), () -> hurried, secondRound);
                } else {
                    secondRound.run();
                }
            } else {
                List<Integer> willing = groups.stream()
                        .filter(group -> replies.get(group) instanceof Answer)
                        .toList();
                List<Long> attempts = reserved.stream().map(Reserved::attempt).toList();
                giveUp(groups, willing, attempts, release, failures, done);
            }
        });
    }

    /** What no group can tell alone. */
    private static List<Failure> refusalsOfErasures(Command.Install install, List<Reserved> reserved) {
        List<String> known =
                reserved.stream().flatMap(each -> each.knownFields().stream()).toList();
        List<ErasureReport> reports = reserved.stream().map(Reserved::erasures).toList();
        return Stream.concat(
                        ErasedNames.neverHad(install.consent().erased(), known).stream(),
                        ErasedNames.halfErased(install.release(), reports).stream())
                .toList();
    }

    /** Takes the release's fences down, unless the next try will need them. A group that is down lets its own lapse. */
    private void giveUp(
            List<Integer> groups,
            List<Integer> willing,
            List<Long> attempts,
            Release release,
            List<Failure> failures,
            Consumer<Response> done) {
        List<Failure> refusals = failures.stream()
                .filter(failure -> !failure.message().endsWith(Command.Install.UNFINISHED))
                .toList();
        boolean refused = !refusals.isEmpty();
        String holder = Reservation.holderOf(release);
        Consumer<Response> withdraw = refusal ->
                tell(groups, new Command.Withdraw(release), 0, WITHDRAWAL_MICROS, (_, _) -> done.accept(refusal));
        // One that waited in vain gives way for every try of its jar, or two of them could keep a rival out in turns.
        boolean givesWay =
                refusals.stream().anyMatch(refusal -> refusal.message().equals(Reservation.TAKEN));
        Runnable end = () -> {
            if (!refused) {
                unreserve(groups, holder, failures.getFirst(), done);
            } else if (givesWay) {
                unreserve(groups, holder, reasonAmong(refusals), withdraw);
            } else {
                withdraw.accept(reasonAmong(refusals));
            }
        };
        if (willing.isEmpty()) {
            end.run();
        } else {
            tell(willing, new Command.Abandon(release, refused, attempts), 0, WITHDRAWAL_MICROS, (_, _) -> end.run());
        }
    }

    /** A group that was stopped gives none. If no other has refused, an earlier try of the jar has stopped it. */
    private static Failure reasonAmong(List<Failure> refusals) {
        return refusals.stream()
                .filter(refusal -> !refusal.message().contains(Command.StopReading.STOPPED))
                .findFirst()
                .orElse(new Failure(
                        Code.UNAVAILABLE, "an earlier try of this jar has stopped its check: deploy it again"));
    }

    /** Deletes what deployments have left of a table or a service, in whichever groups have some. */
    public void drop(String name, Consumer<Response> done) {
        inEveryGroup((groups, then) -> reserveAndDrop(groups, name, then), ending(done));
    }

    /** What is removed in one group must be so in all, and stay so until all have deleted it. */
    private void reserveAndDrop(List<Integer> groups, String name, Consumer<Response> done) {
        String holder = Reservation.holderOfDrop(name);
        Consumer<Response> end = response -> unreserve(groups, holder, response, done);
        gather(groups, new Command.Reserve(holder), 0, ROUND_MICROS, (replies, _) -> {
            List<Failure> failures = failuresAmong(replies);
            if (!failures.isEmpty()) {
                end.accept(new Failure(Code.UNAVAILABLE, failures.getFirst().message()));
                return;
            }
            List<Holdings> held = replies.values().stream()
                    .map(reply -> Holdings.parse(((Answer) reply).json()))
                    .toList();
            if (held.stream().map(Holdings::releases).distinct().count() > 1) {
                end.accept(new Failure(Code.BAD_REQUEST, "the groups run different versions: deploy again first"));
            } else if (held.stream().noneMatch(each -> each.leftovers().has(name))) {
                end.accept(Leftovers.noneNamed(name));
            } else {
                Leftovers.Service service = held.stream()
                        .flatMap(each -> each.leftovers().services().stream())
                        .filter(each -> each.name().equals(name))
                        .findFirst()
                        .orElse(null);
                dropInTurn(groups, name, service, end);
            }
        });
    }

    private void unreserve(List<Integer> groups, String holder, Response outcome, Consumer<Response> done) {
        tell(groups, new Command.Unreserve(holder), 0, WITHDRAWAL_MICROS, (_, _) -> done.accept(outcome));
    }

    /** A group may never have known the service, and still have been given timers for it. */
    private void dropInTurn(
            List<Integer> groups, String name, Leftovers.@Nullable Service service, Consumer<Response> done) {
        var unfinished =
                new Failure(Code.OUTCOME_UNKNOWN, "not every group has finished with " + name + ", so drop it again");
        var finished = new Answer(Json.object(out -> out.writeStringField("result", name)));
        var named = new Leftovers(List.of(), Stream.ofNullable(service).toList());
        tell(groups, new Command.Condemn(name, named), 0, (unmarked, _) -> {
            if (unmarked.isEmpty()) {
                tell(
                        groups,
                        new Command.Drop(name),
                        0,
                        (failures, _) -> done.accept(failures.isEmpty() ? finished : unfinished));
            } else {
                done.accept(unfinished);
            }
        });
    }

    /** The groups sweep by themselves, so waiting for that only lets the answer say that the data is gone. */
    private void activate(List<Integer> groups, Command.Activate activate, long installed, Consumer<Response> done) {
        Release release = activate.release();
        tell(groups, activate, installed, (failures, activated) -> {
            if (!failures.isEmpty()) {
                done.accept(new Failure(
                        Code.OUTCOME_UNKNOWN,
                        "only some groups may run the new release, so deploy again"
                                + (activate.consent().erased().isEmpty() ? "" : ", with the same --erase")
                                + (activate.consent().expiring().isEmpty() ? ": " : ", with the same --expire: ")
                                + failures.getFirst().message()));
            } else if (activate.consent().erased().isEmpty()) {
                done.accept(answer(release, activated, false));
            } else {
                tell(
                        groups,
                        new Command.AwaitSweep(),
                        activated,
                        (unswept, _) -> done.accept(answer(release, activated, !unswept.isEmpty())));
            }
        });
    }

    private Checked check(
            byte[] jar,
            int spread,
            Consent consent,
            Catalogs catalogs,
            List<String> past,
            List<Placement> loaded,
            Homes homes,
            long roomBytes) {
        String hash = Release.versionOf(jar);
        Program known = loaded.stream()
                .filter(each ->
                        each.release().version().equals(hash) && each.release().spread() == spread)
                .map(Placement::program)
                .findAny()
                .orElse(null);
        if (past.contains(hash)
                && known == null
                && !Program.anyFits(roomBytes)
                && !Program.acceptedFits(jar, spread, roomBytes)) {
            return new Checked(null, null, new Failure(Code.BAD_REQUEST, noRoomOn(node.self(), roomBytes)));
        }
        try {
            Program program = past.contains(hash)
                    ? (known != null ? known : catalogs.loadAccepted(jar, spread))
                    : node.host().loadWithin(jar, spread, roomBytes);
            String problem = program.undeclaredTables().isEmpty()
                    ? ErasedNames.problemsWith(consent, program)
                    : program.name() + " cannot be deployed: " + program.whyUndeclared();
            if (program.hasConstantsFromNamesOfZones() && !past.contains(hash)) {
                problem = program.name() + " cannot be deployed: in its static initializers, " + NamesOfZones.ADVICE;
            }
            return new Checked(
                    problem.isEmpty() ? new Release(program.name(), hash, spread) : null,
                    CodeGrowth.sizeOf(program, homes),
                    new Failure(Code.BAD_REQUEST, problem));
        } catch (InvalidApplication e) {
            String advice =
                    e.isOverBudget() && !Program.anyFits(roomBytes) ? "\n" + noRoomOn(node.self(), roomBytes) : "";
            return new Checked(null, null, new Failure(Code.BAD_REQUEST, e.getMessage() + advice));
        }
    }

    /** Submits a command to some groups, and goes on with their failures and latest stamp once all have replied. */
    private void tell(List<Integer> groups, Command command, long after, BiConsumer<List<Failure>, Long> then) {
        tell(groups, command, after, ROUND_MICROS, then);
    }

    private void tell(
            List<Integer> groups,
            Command command,
            long after,
            long allowedMicros,
            BiConsumer<List<Failure>, Long> then) {
        gather(groups, command, after, allowedMicros, (replies, stamp) -> then.accept(failuresAmong(replies), stamp));
    }

    private void gather(
            List<Integer> groups,
            Command command,
            long after,
            long allowedMicros,
            BiConsumer<Map<Integer, Response>, Long> then) {
        List<Long> stamps = new ArrayList<>();
        Map<Integer, Response> replies = new LinkedHashMap<>();
        Set<Integer> abandoning = new LinkedHashSet<>();
        Runnable endIfDone = () -> {
            if (stamps.size() == groups.size() && abandoning.isEmpty()) {
                then.accept(replies, Collections.max(stamps));
            }
        };
        for (int group : groups) {
            submissions.submit(group, command, keyMark, after, node.now() + allowedMicros, (response, stamp) -> {
                stamps.add(stamp);
                replies.put(group, response);
                String holder = holderIn(command);
                if (holder != null && response instanceof Answer) {
                    keepReserved(group, holder);
                }
                if (command instanceof Command.Install install
                        && isVerdict(response)
                        && replies.values().stream().filter(Deployer::isVerdict).count() == 1) {
                    groups.forEach(other -> stopReading(other, install, () -> replies.containsKey(other)));
                }
                if (command instanceof Command.Install install && stamps.size() < groups.size()) {
                    abandonIfRefused(install.release(), replies, abandoning, endIfDone);
                } else {
                    endIfDone.run();
                }
            });
        }
    }

    private static boolean isVerdict(Response response) {
        return response instanceof Failure failure && failure.code() == Code.BAD_REQUEST;
    }

    /** A group that has refused a jar has no fence, and so can borrow no row of one that is still reading behind its own. */
    private void stopReading(int group, Command.Install install, BooleanSupplier hasReplied) {
        if (!hasReplied.getAsBoolean()) {
            var stop = new Command.StopReading(install.release(), install.consent());
            submissions.submit(group, stop, 0, node.now() + ROUND_MICROS, (response, _) -> {
                // The reading may not have begun yet.
                if (response instanceof Answer) {
                    stopReading(group, install, hasReplied);
                }
            });
        }
    }

    /** Nor of one that has accepted it, which therefore must not wait for the round's end. The verdict then becomes its reply too. */
    private void abandonIfRefused(
            Release release, Map<Integer, Response> replies, Set<Integer> abandoning, Runnable then) {
        Response verdict = replies.values().stream()
                .filter(Deployer::isVerdict)
                .findFirst()
                .orElse(null);
        if (verdict == null) {
            return;
        }
        for (int group : List.copyOf(replies.keySet())) {
            if (replies.get(group) instanceof Answer answer && abandoning.add(group)) {
                var abandon = new Command.Abandon(
                        release, true, List.of(Reserved.of(answer).attempt()));
                tell(List.of(group), abandon, 0, WITHDRAWAL_MICROS, (failures, _) -> {
                    if (failures.isEmpty()) {
                        replies.put(group, verdict);
                    }
                    abandoning.remove(group);
                    then.run();
                });
            }
        }
    }

    /** Null unless the command reserves a group. */
    private @Nullable String holderIn(Command command) {
        return switch (command) {
            case Command.Install install -> Reservation.holderOf(install.release());
            case Command.Reserve reserve -> reserve.holder();
            default -> null;
        };
    }

    private void keepReserved(int group, String holder) {
        submissions.submit(
                group, new Command.Renew(holder), 0, node.now() + Reservation.LEASE_MICROS, (response, _) -> {
                    if (!ended && response instanceof Answer answer) {
                        hurried |= new Decoder(answer.json()).bool();
                        keepReserved(group, holder);
                    }
                });
    }

    private Consumer<Response> ending(Consumer<Response> done) {
        return response -> {
            ended = true;
            done.accept(response);
        };
    }

    private static List<Failure> failuresAmong(Map<Integer, Response> replies) {
        return replies.values().stream()
                .filter(Failure.class::isInstance)
                .map(Failure.class::cast)
                .toList();
    }

    private Answer answer(Release release, long stamp, boolean erasing) {
        byte[] result = Json.object(out -> {
            out.writeStringField("application", release.application());
            out.writeStringField("version", release.version());
            if (!zones.isEmpty()) {
                out.writeStringField("time_zones", zones);
            }
            if (!breaks.isEmpty()) {
                out.writeFieldName("breaks");
                out.writeArray(breaks.toArray(String[]::new), 0, breaks.size());
            }
            if (erasing) {
                out.writeBooleanField("erasing", true);
            }
        });
        return new Answer(Json.result(result, out -> tokens.writeJson(new Heights(0), stamp, out)));
    }
}
