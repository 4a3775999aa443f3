package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class IdleOptionsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            backup out --wait-s 5 --cluster none                     | --wait-s has no effect without --final
            upgrade --check --declare-later --cluster none           | --declare-later has no effect with --check
            timers list --all --limit 5 --cluster none               | --limit has no effect with --all
            replace g0-r0 --host a --other-copy-lost --cluster none  | --other-copy-lost has no effect without --catch-up
            drill --cluster none --groups 3                          | --groups has no effect with --cluster
            drill --list --seconds 3                                 | --seconds has no effect without --random or --cluster
            export a.b --to x --from y --at latest --key-file z      | --key-file has no effect with --from
            archive y --list --cluster none                          | --cluster has no effect with --list
            bench --rate 5 calls --cluster none                      | --rate has no effect before `calls`
            """)
    void anOptionThatWouldBeIgnoredIsRefused(String line, String complaint) {
        var errors = new StringWriter();

        int status = Main.execute(new CommandLine(new Main()).setErr(new PrintWriter(errors)), line.split(" "));

        assertThat(status).isEqualTo(CommandLine.ExitCode.USAGE);
        assertThat(errors.toString()).contains(complaint);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "backup out --final --wait-s 5 --cluster none",
                "upgrade --declare-later --cluster none",
                "drill --random --seconds 3 --groups 3",
                "simulate --from 7 scale --groups 3",
                "--help timers"
            })
    void oneThatIsObeyedIsNot(String line) {
        assertThatNoException()
                .isThrownBy(() -> IdleOptions.refuse(new CommandLine(new Main()).parseArgs(line.split(" "))));
    }

    @Test
    void everyRuleNamesOptionsThatItsCommandHas() {
        for (IdleOptions.Rule rule : IdleOptions.RULES) {
            CommandLine command = new CommandLine(new Main());
            for (String name : rule.command().split(" ", -1)) {
                command = command.getSubcommands().get(name);
            }
            assertThat(command.getCommandSpec().optionsMap().keySet())
                    .containsAll(rule.idle())
                    .containsAll(rule.others());
        }
    }
}
