package dev.stillframe.simulator.run;

import dev.stillframe.core.base.keys.HeldKeys;
import dev.stillframe.core.base.keys.KeyFile;
import dev.stillframe.core.base.keys.KeyNotes;
import dev.stillframe.core.base.keys.KeyTable;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.keys.Rights;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A part of every seed, in which client keys are changed by commands in rival folders and by hand on the hosts, while old files and old
 * disks come back. It runs the keys' rules alone, since they need no log and no clock.
 */
final class KeyRun {
    private static final List<String> NAMES = List.of("a", "b", "web");
    private static final List<String> SERVICES = List.of("x", "y", "z");
    private static final List<String> SOURCES = List.of("/jwks-1", "/jwks-2");
    private static final int STEPS = 40;

    /** It is granted again and again. Any other issuer is used once, so it must stay ended as a secret does. */
    private static final String USUAL_ISSUER = "issuer\naudience";

    private static final class Node {
        HeldKeys held = HeldKeys.NONE;
        KeyFile file;

        /** The secrets whose end it has read or heard. */
        final Set<String> ended = new HashSet<>();

        Node(KeyFile file) {
            this.file = file;
            read(file, false);
        }

        void read(KeyFile text, boolean informed) {
            file = text;
            held = HeldKeys.parse(held.read(text, informed).toBytes());
        }

        List<KeyTable> accepted() {
            return held.accepted(file);
        }

        @Nullable
        KeyTable accepted(String name) {
            return new KeyFile(accepted(), KeyNotes.NONE).table(name);
        }
    }

    private final Dice dice;
    private final Coverage coverage;
    private final @Nullable Consumer<String> trace;
    private final List<Node> nodes;
    private final List<KeyFile> folders = new ArrayList<>();
    private final List<KeyFile> oldFiles = new ArrayList<>();
    private final List<HeldKeys> oldDisks = new ArrayList<>(List.of(HeldKeys.NONE));
    private final Set<String> edits = new HashSet<>();

    /** The credentials that edits by hand have named, and that no node has taken. In a current file, such a text is a new edit. */
    private final Set<String> refused = new HashSet<>();

    private final List<Violation> violations = new ArrayList<>();

    private KeyRun(Dice dice, Coverage coverage, @Nullable Consumer<String> trace) {
        this.dice = dice;
        this.coverage = coverage;
        this.trace = trace;
        List<KeyTable> tables = NAMES.stream().map(this::newTable).toList();
        boolean upgraded = dice.chance(0.3);
        var earlier = new KeyFile(tables, KeyNotes.NONE);
        KeyFile first = upgraded ? earlier.and(Keyring.EMPTY) : KeyFile.first(tables, false);
        oldFiles.add(first);
        if (upgraded) {
            oldFiles.add(earlier);
            // From before a key was deleted by hand, of which that release kept no note.
            KeyTable deleted = newTable("deleted");
            oldFiles.add(new KeyFile(
                    Stream.concat(tables.stream(), Stream.of(deleted)).toList(), KeyNotes.NONE));
        }
        folders.addAll(List.of(first, first));
        nodes = IntStream.range(0, 3)
                .mapToObj(_ -> new Node(dice.pick(oldFiles)))
                .toList();
        nodes.forEach(node -> node.held = node.held.hear(first.keyring()).read(node.file, true));
    }

    static List<Violation> of(long seed, Coverage coverage, @Nullable Consumer<String> trace) {
        var run = new KeyRun(new Dice(new SplittableRandom(Long.rotateLeft(seed, 17))), coverage, trace);
        for (int step = 0; step < STEPS && run.violations.isEmpty(); step++) {
            run.step();
        }
        return run.violations;
    }

    private void step() {
        Node node = dice.pick(nodes);
        switch (dice.between(0, 6)) {
            case 0 -> commandInAStaleFolder(node);
            case 1 -> commandInACurrentFolder();
            case 2, 3 -> editByHand(node);
            case 4 -> tell(dice.pick(nodes), node);
            case 5 -> putBackAFile(node);
            default -> putBackADisk(node);
        }
        oldDisks.add(node.held);
        for (Node each : nodes) {
            for (KeyTable table : each.accepted()) {
                table.credentials().forEach(refused::remove);
                require(
                        table.credentials().stream().noneMatch(each.ended::contains),
                        "a node takes an ended secret of " + table.name());
                require(!table.name().equals("deleted"), "a node takes a key that was deleted before the upgrade");
            }
        }
    }

    private void commandInAStaleFolder(Node told) {
        int folder = dice.between(0, 1);
        KeyFile before = folders.get(folder);
        String name = nameIn(before);
        KeyFile after = before.with(edited(before, name));
        note("commands in stale folders", name, after);
        boolean isNew = isNew(name, before, after);
        folders.set(folder, after);
        oldFiles.add(after);
        told.held = told.held.hear(after.keyring());
        told.ended.addAll(secretsEnded(before, after));
        if (isNew) {
            requireWithin(told.accepted(name), after.table(name), "a node gives more than a command has left");
        }
    }

    private void commandInACurrentFolder() {
        int folder = dice.between(0, 1);
        settle();
        KeyFile before = folders.get(folder).and(nodes.getFirst().held.keyring());
        String name = nameIn(before);
        List<KeyTable> wanted = edited(before, name);
        KeyFile after = before.with(wanted);
        note("commands in current folders", name, after);
        var _ = isNew(name, before, after);
        folders.set(folder, after);
        oldFiles.add(after);
        Node told = dice.pick(nodes);
        told.held = told.held.hear(after.keyring());
        told.ended.addAll(secretsEnded(before, after));
        settle();
        require(
                Set.copyOf(told.held.keyring().tables()).equals(Set.copyOf(wanted)),
                "a command wanted " + wanted + ", and the cluster has "
                        + told.held.keyring().tables());
    }

    private void editByHand(Node node) {
        KeyFile before = node.file;
        String name = nameIn(before);
        var after = new KeyFile(edited(before, name), before.notes());
        note("edits by hand", name, after);
        if (before.notes().isOfEarlierRelease()) {
            // Such an edit counts on its host, and for as long as it is there.
            requireWithin(
                    new KeyFile(node.held.read(after, true).accepted(after), KeyNotes.NONE).table(name),
                    after.table(name),
                    "a node gives more than its earlier release's file");
            return;
        }
        boolean current = before.equals(node.held.keyring().toFile());
        boolean isNew = isNew(name, before, after);
        List<KeyTable> accepted = node.accepted();
        Set<String> inDispute = inDispute(node);
        node.read(after, true);
        if (hasPassed(accepted, before) && hasPassed(accepted, after)) {
            requireNoMoreThan(withNewAdmins(accepted, after), inDispute, node, "an edit of an old file");
        }
        oldFiles.add(after);
        node.ended.addAll(secretsEnded(before, after));
        secretsOf(after).stream()
                .filter(text -> !secretsOf(before).contains(text))
                .forEach(refused::add);

        KeyTable now = after.table(name);
        if (isNew || (after.tables().size() < before.tables().size() && accepted.contains(before.table(name)))) {
            requireWithin(node.accepted(name), now, "a node gives more than its own file has left");
        }
        require(!current || Objects.equals(node.accepted(name), now), "a node ignores an edit of the newest file");
    }

    /** Whether the cluster has a credential that the file has never listed. */
    private static boolean hasPassed(List<KeyTable> accepted, KeyFile file) {
        String notes = file.notes().toString();
        return accepted.stream()
                .filter(table -> table.rights().users() == null)
                .map(table -> table.credentials().getFirst())
                .anyMatch(secret -> !notes.contains(secret.substring(0, 16))
                        && !secretsOf(file).contains(secret));
    }

    private static List<KeyTable> withNewAdmins(List<KeyTable> accepted, KeyFile file) {
        List<String> known = secretsOf(new KeyFile(accepted, KeyNotes.NONE));
        Stream<KeyTable> admins = file.tables().stream()
                .filter(table ->
                        table.rights().admin() && table.credentials().stream().noneMatch(known::contains));
        return Stream.concat(admins, accepted.stream()).toList();
    }

    private static List<String> secretsOf(KeyFile file) {
        return file.tables().stream()
                .flatMap(table -> table.credentials().stream())
                .toList();
    }

    private String nameIn(KeyFile file) {
        return dice.pick(Stream.concat(NAMES.stream(), file.tables().stream().map(KeyTable::name))
                .distinct()
                .toList());
    }

    /** Whether it takes a right away, as no edit of that grant has before. The cluster knows a repeated one, and may have overruled it. */
    private boolean isNew(String name, KeyFile before, KeyFile after) {
        List<String> notes = before.notes().granted().stream()
                .filter(note -> note.startsWith(name + ":"))
                .map(note -> note.substring(0, note.indexOf('_')))
                .toList();
        KeyTable now = after.table(name);
        KeyTable was = before.table(name);
        if (now == null && (after.tables().size() == before.tables().size() || !isNoted(was, before))) {
            return false; // It is renamed, or may never have counted.
        }
        if (now == null) {
            List<String> earlier = before.keyring().revocations().keys();
            List<String> ends = after.keyring().revocations().keys().stream()
                    .filter(entry -> entry.startsWith(name + ":") && !earlier.contains(entry))
                    .toList();
            List<String> known = nodes.stream()
                    .flatMap(node -> node.held.keyring().revocations().keys().stream())
                    .toList();
            return !known.containsAll(ends);
        }
        return edits.add(name + notes + now.rights())
                && was != null
                && !powersOf(now.rights()).containsAll(powersOf(was.rights()));
    }

    private static boolean isNoted(@Nullable KeyTable table, KeyFile file) {
        return table != null
                && file.notes().granted().stream()
                        .anyMatch(note -> note.startsWith(table.name() + ":")
                                && note.contains(HexFormat.of().toHexDigits(table.mark())));
    }

    private void putBackAFile(Node node) {
        settle();
        List<KeyTable> before = node.held.keyring().tables();
        boolean unedited = !node.file.notes().isOfEarlierRelease()
                && node.file.editedNames().isEmpty();
        Set<String> mayBeNew = mayBeNew(node);
        KeyFile old = dice.pick(oldFiles);
        note("old files", "", old);
        node.read(old, true);
        requireNoMoreThan(before, mayBeNew, node, "an old file");
        if (unedited && old.editedNames().isEmpty()) {
            require(node.held.keyring().tables().equals(before), "a file that is merely old has changed the keys");
        }
    }

    /** The node takes no call until a peer has vouched for it. */
    private void putBackADisk(Node node) {
        settle();
        List<KeyTable> before = node.held.keyring().tables();
        Node peer = nodes.get((nodes.indexOf(node) + 1) % nodes.size());
        Set<String> mayBeNew = mayBeNew(node);
        KeyFile old = dice.pick(oldFiles);
        note("old disks", "", old);
        node.held = dice.pick(oldDisks);
        node.read(old, false);
        tell(peer, node);
        node.read(old, true);
        requireNoMoreThan(before, mayBeNew, node, "an old disk");
    }

    /** Nobody has revoked these, and one counts once its rival is revoked. */
    private static Set<String> inDispute(Node node) {
        Keyring keys = node.held.keyring();
        List<String> names = keys.disputed();
        return keys.credentials().stream()
                .filter(each -> names.contains(each.name()))
                .map(Keyring.Credential::text)
                .collect(Collectors.toCollection(HashSet::new));
    }

    private Set<String> mayBeNew(Node node) {
        Set<String> credentials = inDispute(node);
        credentials.addAll(refused);
        return credentials;
    }

    private void tell(Node from, Node to) {
        to.held = to.held.hear(Keyring.parse(from.held.keyring().toBytes()));
        to.ended.addAll(from.ended);
    }

    private void settle() {
        Node hub = dice.pick(nodes);
        dice.some(nodes, nodes.size()).forEach(node -> tell(node, hub));
        nodes.forEach(node -> tell(hub, node));
        require(
                nodes.stream().allMatch(node -> node.held.keyring().equals(hub.held.keyring())),
                "nodes that have heard each other differ");
    }

    /** The tables, with that name's added, deleted, renamed, rotated or given other rights. */
    private List<KeyTable> edited(KeyFile file, String name) {
        var tables = new ArrayList<>(file.tables());
        KeyTable old = file.table(name);
        if (old == null) {
            tables.add(newTable(name));
            return tables;
        }
        tables.remove(old);
        List<String> credentials = old.credentials();
        int choice = dice.between(0, 4);
        if (choice == 4 && old.rights().users() == null) {
            tables.add(new KeyTable("n" + newSecret().substring(0, 8), credentials, old.rights()));
        } else if (choice == 1 && old.rights().users() == null) {
            tables.add(new KeyTable(
                    name,
                    credentials.size() == 1 ? List.of(newSecret(), credentials.getFirst()) : credentials.subList(0, 1),
                    old.rights()));
        } else if (choice == 1) {
            tables.add(new KeyTable(name, List.of(newSecret() + "\naudience"), old.rights()));
        } else if (choice > 0) {
            tables.add(new KeyTable(name, credentials, newRights(name)));
        }
        return tables;
    }

    private KeyTable newTable(String name) {
        return new KeyTable(name, List.of(name.equals("web") ? USUAL_ISSUER : newSecret()), newRights(name));
    }

    private String newSecret() {
        byte[] hash = new byte[32];
        dice.random().nextBytes(hash);
        return HexFormat.of().formatHex(hash);
    }

    private Rights newRights(String name) {
        List<String> services = dice.some(SERVICES, dice.between(0, 2));
        if (name.equals("web")) {
            var users =
                    new Rights.Users(dice.pick(SOURCES), "aud", false, dice.some(SERVICES, 2), dice.between(1, 3), 1);
            return new Rights(false, false, dice.chance(0.3), false, services, users);
        }
        return dice.chance(0.2)
                ? new Rights(true, false, false, false, List.of(), null)
                : new Rights(false, dice.chance(0.5), dice.chance(0.3), dice.chance(0.5), services, null);
    }

    private static List<String> secretsEnded(KeyFile before, KeyFile after) {
        return before.tables().stream()
                .flatMap(table -> table.credentials().stream())
                .filter(secret -> !secret.equals(USUAL_ISSUER))
                .filter(secret -> after.tables().stream()
                        .noneMatch(table -> table.credentials().contains(secret)))
                .toList();
    }

    private void requireNoMoreThan(List<KeyTable> before, Set<String> mayBeNew, Node node, String cause) {
        for (KeyTable table : node.accepted()) {
            if (mayBeNew.containsAll(table.credentials())) {
                continue;
            }
            KeyTable was = before.stream()
                    .filter(each -> each.name().equals(table.name())
                            || !Collections.disjoint(each.credentials(), table.credentials()))
                    .findFirst()
                    .orElse(null);
            requireWithin(table, was, cause + " has given rights back");
            require(was == null || sourceOf(was).equals(sourceOf(table)), cause + " has changed a key's JWKS");
        }
    }

    private static String sourceOf(KeyTable table) {
        Rights.Users users = table.rights().users();
        return users == null ? "" : users.jwks();
    }

    private void requireWithin(@Nullable KeyTable given, @Nullable KeyTable most, String otherwise) {
        if (given != null && (most == null || !powersOf(most.rights()).containsAll(powersOf(given.rights())))) {
            require(false, otherwise + ": " + given + ", beyond " + most);
        }
    }

    /** Spelt out, so that the judge shares no logic with {@link Rights#and}. */
    private static Set<String> powersOf(Rights rights) {
        var powers = new HashSet<>(rights.services().isEmpty() ? List.of("x", "y", "z", "others") : rights.services());
        powers.add(rights.admin() ? "admin" : "");
        powers.add(rights.admin() || rights.proofs() ? "proofs" : "");
        powers.add(rights.admin() || rights.tables() ? "tables" : "");
        powers.add(rights.readsOnly() ? "" : "updates");
        Rights.Users users = rights.users();
        if (users != null) {
            users.origins().forEach(origin -> powers.add("from " + origin));
            IntStream.rangeClosed(1, users.rate()).forEach(rate -> powers.add("rate " + rate));
        }
        powers.remove("");
        return powers;
    }

    private void note(String what, String name, KeyFile file) {
        coverage.add("keys: " + what, 1);
        if (trace != null) {
            trace.accept("Keys: " + what + " " + name + " " + file);
        }
    }

    private void require(boolean holds, String otherwise) {
        if (!holds) {
            violations.add(new Violation(Rule.ENDED_KEYS_STAY_ENDED, otherwise));
        }
    }
}
