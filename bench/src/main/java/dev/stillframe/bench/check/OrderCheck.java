package dev.stillframe.bench.check;

import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.model.Flaw;
import dev.stillframe.bench.model.History;
import dev.stillframe.bench.model.Order;
import dev.stillframe.bench.model.Replay;
import dev.stillframe.bench.model.Wrong;
import dev.stillframe.bench.tally.Findings;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks orders once the logs have fallen quiet: their prices, that they settled, and the stock that they hold. */
record OrderCheck(Market market, History history, UpdateCheck updates, Findings findings) {

    /** No page shows an order, so some are read back, to see that the storefront holds what the model does. */
    private static final int READ_BACK = 100;

    /** Returns the longest that one of this generator's orders took to settle after the warm-up, in microseconds. */
    long check(List<Order> all, Evidence evidence) {
        List<Order> own =
                all.stream().filter(order -> updates.wasSent(order.key())).toList();
        own.parallelStream().forEach(order -> findings.holds(() -> requireRight(order), () -> describe(order)));
        for (int i = 0; i < own.size(); i += 1 + own.size() / READ_BACK) {
            Order order = own.get(i);
            findings.holds(() -> requireStored(order, evidence), () -> describe(order));
        }
        if (all.stream().noneMatch(Order::isPending)) {
            checkStock(all);
        }
        return own.stream()
                .filter(order -> updates.visitOf(order.key()).dueMicros() >= 0)
                .mapToLong(Order::settleMicros)
                .reduce(0, Math::max);
    }

    private void requireRight(Order order) {
        order.requireRightPrices(market, history);
        if (order.readFrame() < updates.visitOf(order.key()).tokenFrame()) {
            throw new Wrong(Flaw.TOKEN_IGNORED, "it read its prices at a frame older than its token's");
        }
        if (order.isPending()) {
            throw new Wrong(Flaw.WRONG_ORDER, "it never settled");
        }
    }

    private static void requireStored(Order order, Evidence evidence) {
        Optional<String> stored = evidence.order(order.user(), order.number());
        if (!order.isPending() && stored.isPresent() && !stored.get().equals(order.json())) {
            throw new Wrong(Flaw.WRONG_ORDER, "the storefront has " + stored.get());
        }
    }

    private void checkStock(List<Order> all) {
        all.stream()
                .flatMapToInt(Order::confirmedProducts)
                .boxed()
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .forEach((product, sold) -> {
                    long reserved = Replay.reserved(market, history, product);
                    if (sold != reserved) {
                        String problem = "confirmed orders hold %d of product %d, and the inventory has reserved %d";
                        findings.add(new Wrong(Flaw.OVERSOLD, problem.formatted(sold, product, reserved)));
                    }
                });
    }

    private static String describe(Order order) {
        return "user " + order.user() + "'s order " + order.json();
    }
}
