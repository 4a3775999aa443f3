package dev.stillframe.server.outside;

import io.netty.handler.ipfilter.IpFilterRuleType;
import io.netty.handler.ipfilter.IpSubnetFilterRule;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;

/** The addresses that a customer's URL may lead to: those of the public internet, and none that embeds another. */
final class PublicAddresses {
    private static final List<IpSubnetFilterRule> SPECIAL = rulesOf(
            "0.0.0.0/8",
            "10.0.0.0/8",
            "100.64.0.0/10",
            "127.0.0.0/8",
            // Azure's platform answers here, inside each virtual network.
            "168.63.129.16/32",
            "169.254.0.0/16",
            "172.16.0.0/12",
            "192.0.0.0/24",
            "192.0.2.0/24",
            "192.88.99.0/24",
            "192.168.0.0/16",
            "198.18.0.0/15",
            "198.51.100.0/24",
            "203.0.113.0/24",
            "224.0.0.0/3",
            "2001::/23",
            "2001:db8::/32",
            "2002::/16",
            "3fff::/20");

    private PublicAddresses() {}

    static boolean contain(InetAddress address) {
        // Of IPv6, only 2000::/3 is for global unicast.
        boolean global = address instanceof Inet4Address || (address.getAddress()[0] & 0xE0) == 0x20;
        var socket = new InetSocketAddress(address, 0);
        return global && SPECIAL.stream().noneMatch(rule -> rule.matches(socket));
    }

    private static List<IpSubnetFilterRule> rulesOf(String... blocks) {
        return Stream.of(blocks)
                .map(block -> new IpSubnetFilterRule(block, IpFilterRuleType.REJECT))
                .toList();
    }
}
