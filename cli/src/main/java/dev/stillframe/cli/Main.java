package dev.stillframe.cli;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExecutionException;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

@Command(
        name = "stillframe",
        description = "Runs replicated Java services whose reads see one still frame of the whole cluster.",
        versionProvider = Main.Release.class,
        mixinStandardHelpOptions = true,
        sortOptions = false,
        usageHelpWidth = 100,
        scope = ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            TestCommand.class,
            NewCommand.class,
            DevCommand.class,
            InitCommand.class,
            NodeCommand.class,
            BootstrapCommand.class,
            DeployCommand.class,
            DropCommand.class,
            MessagesCommand.class,
            TimersCommand.class,
            EndpointCommand.class,
            CallsCommand.class,
            BackfillCommand.class,
            MoveCommand.class,
            ReshardCommand.class,
            BalanceCommand.class,
            CallCommand.class,
            RowsCommand.class,
            PutCommand.class,
            DeleteCommand.class,
            TypesCommand.class,
            StatusCommand.class,
            TopCommand.class,
            LogCommand.class,
            BenchCommand.class,
            SimulateCommand.class,
            DrillCommand.class,
            VerifyCommand.class,
            KeyCommand.class,
            RotateCommand.class,
            BackupCommand.class,
            ArchiveCommand.class,
            RestoreCommand.class,
            ExportCommand.class,
            ReaderCommand.class,
            GroupCommand.class,
            ReplicasCommand.class,
            LayoutCommand.class,
            SpareCommand.class,
            SpreadCommand.class,
            ConfigCommand.class,
            ApplyCommand.class,
            UpgradeCommand.class,
            ReplaceCommand.class,
            ForceElectionCommand.class,
            TornCommand.class,
            PrepareCommand.class,
        })
public final class Main {
    Main() {}

    static final class Release implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Stillframe " + Version.release()};
        }
    }

    public static void main(String[] arguments) {
        // Whatever text the JDK makes for service code, it must not follow the machine.
        Locale.setDefault(Locale.ROOT);
        try {
            JavaProperties.refuseIdle(System.getProperties());
        } catch (ClusterException mistake) {
            System.err.println("stillframe: " + mistake.getMessage());
            System.exit(CommandLine.ExitCode.USAGE);
        }
        // Many nodes may start at once, and none of them needs the other commands to be inspected.
        if (arguments.length > 0 && arguments[0].equals("node")) {
            var node = new CommandLine(new NodeCommand()).setCommandName("stillframe node");
            System.exit(execute(node, Arrays.copyOfRange(arguments, 1, arguments.length)));
        }
        var command = new CommandLine(new Main());
        // Help keeps its colours, since it holds nobody else's text.
        command.setOut(command.getOut()).setErr(command.getErr());
        System.setOut(PlainText.around(System.out));
        System.setErr(PlainText.around(System.err));
        int status = execute(command, arguments);
        if (status == CommandLine.ExitCode.OK && System.out.checkError()) {
            System.err.println("stillframe: the command succeeded, but its output could not be written out");
            status = CommandLine.ExitCode.SOFTWARE;
        }
        System.exit(status);
    }

    static int execute(CommandLine command, String[] arguments) {
        return command.setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(parsed -> {
                    refuseGarbled(command, arguments);
                    IdleOptions.refuse(parsed);
                    return new CommandLine.RunLast().execute(parsed);
                })
                .setParameterExceptionHandler((mistake, _) -> explain(mistake))
                .setExecutionExceptionHandler((failure, _, _) -> explain(failure))
                .execute(arguments);
    }

    /** The JVM has put U+FFFD for each byte that the locale cannot decode. The message quotes nothing, since it may be a secret. */
    private static void refuseGarbled(CommandLine command, String[] arguments) {
        for (int place = 0; place < arguments.length; place++) {
            if (arguments[place].indexOf('\uFFFD') >= 0) {
                throw new ExecutionException(
                        command,
                        "garbled",
                        new ClusterException("argument " + (place + 1) + " is not text in this locale's encoding, "
                                + System.getProperty("native.encoding")
                                + ". Set LC_ALL=C.UTF-8. In JSON, write \\uFFFD if you mean that character"));
            }
        }
    }

    private static int explain(ParameterException mistake) {
        CommandLine command = mistake.getCommandLine();
        command.getErr().println("stillframe: " + mistake.getMessage());
        if (!UnmatchedArgumentException.printSuggestions(mistake, command.getErr())
                && !command.getSubcommands().isEmpty()) {
            command.usage(command.getErr());
        } else {
            command.getErr().println("See `" + command.getCommandSpec().qualifiedName() + " --help`.");
        }
        return CommandLine.ExitCode.USAGE;
    }

    /** Anything else is a bug, and keeps its stack trace. */
    private static int explain(Exception failure) throws Exception {
        if (failure instanceof ClusterException
                || failure instanceof IOException
                || failure instanceof UncheckedIOException) {
            System.err.println("stillframe: " + ClusterException.reason(failure));
            return CommandLine.ExitCode.SOFTWARE;
        }
        throw failure;
    }
}
