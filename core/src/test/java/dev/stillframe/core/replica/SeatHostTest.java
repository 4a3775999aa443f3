package dev.stillframe.core.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.host.Host;
import org.junit.jupiter.api.Test;

class SeatHostTest {
    /** A default that it inherited would hide the real host's own way, such as a worker that must not share a thread. */
    @Test
    void passesOnEveryMethodOfAHost() {
        assertThat(Host.class.getMethods())
                .allSatisfy(method -> assertThat(SeatHost.class
                                .getMethod(method.getName(), method.getParameterTypes())
                                .getDeclaringClass())
                        .isEqualTo(SeatHost.class));
    }
}
