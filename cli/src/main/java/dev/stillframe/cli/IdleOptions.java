package dev.stillframe.cli;

import java.util.List;
import java.util.Set;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Refuses an option that its command would ignore beside the others that are given. Picocli refuses unknown and repeated ones. */
final class IdleOptions {
    /** The {@code idle} options of a command have no effect if any of {@code others} is given, or else unless one is. */
    record Rule(String command, List<String> idle, boolean ifGiven, List<String> others) {}

    static final List<Rule> RULES = List.of(
            with("archive", "--cluster", "--list"),
            without("backup", "--wait-s", "--final"),
            with("bench stages", "--feed --scale --spread", "--blocks"),
            with("delete", "--if-was --shard", "--file"),
            with("delete", "--force", "--if-was"),
            with("demo", "--still", "--once"),
            with("drill", "--groups --replicas --layout --nodes --reproduce-all", "--cluster --list"),
            with("drill", "--random --cluster --seed --rate --patience --record", "--list"),
            without("drill", "--seconds", "--random --cluster"),
            with("export", "--cluster --key-file", "--from"),
            with("put", "--field --if-was --shard", "--file"),
            with("put", "--force", "--if-was"),
            without("replace", "--other-copy --other-copy-lost", "--catch-up"),
            without("rotate certificates", "--latest-keys", "--renamed"),
            with("timers list", "--limit", "--all"),
            with("top", "--seconds", "--slow"),
            with("upgrade", "--empty --declare-later --wait-s", "--check"));

    /** The options that a subcommand takes from the command before it. */
    private static final Set<String> HANDED_DOWN = Set.of("simulate --from scale");

    private IdleOptions() {}

    private static Rule with(String command, String idle, String others) {
        return new Rule(command, List.of(idle.split(" ")), true, List.of(others.split(" ")));
    }

    private static Rule without(String command, String idle, String others) {
        return new Rule(command, List.of(idle.split(" ")), false, List.of(others.split(" ")));
    }

    static void refuse(ParseResult all) {
        for (ParseResult parsed = all; parsed != null; parsed = parsed.subcommand()) {
            String command = parsed.commandSpec().qualifiedName().replaceFirst("^stillframe ?", "");
            if (parsed.hasSubcommand()) {
                refuseBeforeSubcommand(command, parsed);
            }
            for (Rule rule : RULES) {
                if (rule.command().equals(command)) {
                    refuse(rule, parsed);
                }
            }
        }
    }

    private static void refuseBeforeSubcommand(String command, ParseResult parsed) {
        String next = parsed.subcommand().commandSpec().name();
        for (OptionSpec option : parsed.matchedOptions()) {
            String name = option.longestName();
            if (!option.usageHelp()
                    && !option.versionHelp()
                    && !HANDED_DOWN.contains(command + " " + name + " " + next)) {
                throw mistake(parsed.subcommand(), name + " has no effect before `" + next + "`");
            }
        }
    }

    private static void refuse(Rule rule, ParseResult parsed) {
        List<String> given =
                rule.others().stream().filter(parsed::hasMatchedOption).toList();
        for (String option : rule.idle()) {
            if (parsed.hasMatchedOption(option) && given.isEmpty() != rule.ifGiven()) {
                throw mistake(
                        parsed,
                        option + " has no effect "
                                + (rule.ifGiven()
                                        ? "with " + given.getFirst()
                                        : "without " + String.join(" or ", rule.others())));
            }
        }
    }

    private static ParameterException mistake(ParseResult parsed, String message) {
        return new ParameterException(parsed.commandSpec().commandLine(), message);
    }
}
