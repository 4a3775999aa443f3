package dev.stillframe.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class TimersCommandTest {
    @ParameterizedTest
    @CsvSource({"--from, ''", "--to, ''", "--to, .", "--to, bank.", "--to, .pay"})
    void anEmptyNameDoesNotStandForAll(String option, String name) {
        assertThatThrownBy(() -> queryOf(option, name)).hasMessageContaining(option + " has an empty name");
    }

    @Test
    void whatIsLeftOutDoes() {
        assertThat(queryOf()).isEqualTo(new TimerQuery("", "", "", 0, Timer.Place.FIRST));
        assertThat(queryOf("--to", "bank")).isEqualTo(new TimerQuery("", "bank", "", 0, Timer.Place.FIRST));
        assertThat(queryOf("--from", "shop", "--to", "bank.pay"))
                .isEqualTo(new TimerQuery("shop", "bank", "pay", 0, Timer.Place.FIRST));
    }

    private static TimerQuery queryOf(String... arguments) {
        return CommandLine.populateCommand(new TimersCommand.Filter(), arguments)
                .query(0);
    }
}
