package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;

class AddressTest {
    private final Address address = new Address(Address.base("http://localhost:7000/shop/"));

    /** The JVM's cache gives the same object for as long as it keeps a name. */
    private InetAddress lookUp() throws UnknownHostException {
        return InetAddress.getByName(address.resolve("/").getHost());
    }

    @Test
    void aNameIsLookedUpAfreshAfterAFailure() throws UnknownHostException {
        InetAddress cached = lookUp();
        assertThat(lookUp()).isSameAs(cached);

        address.forget();

        assertThat(lookUp()).isNotSameAs(cached);
        assertThat(address.resolve("/v1/nodes")).isEqualTo(URI.create("http://localhost:7000/shop/v1/nodes"));
    }
}
