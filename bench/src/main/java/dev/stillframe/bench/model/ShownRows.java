package dev.stillframe.bench.model;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Service;
import dev.stillframe.bench.market.Shard;
import dev.stillframe.bench.market.Table;
import dev.stillframe.bench.workload.PageKind;
import java.util.Arrays;
import java.util.List;

/**
 * Takes a page's word for the rows that change, where there is no log. Writing the page again from them checks all the
 * rest: its shape, the fixed data, the arithmetic, and that it shows each row only one way.
 *
 * @param changing whether the workload changes offers or what searches find. Otherwise those are fixed data
 */
public record ShownRows(Market market, PageKind kind, JsonNode page, boolean changing) implements Rows {

    @Override
    public long[] get(Table table, int id) {
        return switch (table) {
            case VISITOR -> {
                long[] shown = numbers(page.path("visitor"), "session", "tier", "region");
                shown[1] = market.firstRow(table, id)[1];
                yield shown;
            }
            case CART -> {
                List<JsonNode> lines = kind == PageKind.HOME
                        ? page.path("recent").valueStream().toList().reversed()
                        : page.path("listings").valueStream().toList();
                yield lines.stream()
                        .mapToLong(line -> Math.max(0, line.path("product").asInt()))
                        .toArray();
            }
            case PRICE -> new long[] {showing(id, "base").findPath("base").asLong()};
            case STOCK -> numbers(showing(id, "stock").path("stock"), "available", "reserved");
            case RATING -> numbers(showing(id, "stock").path("rating"), "reviews", "stars");
            case OFFER -> {
                long percent = page.findParents("item").stream()
                                .filter(listing ->
                                        listing.path("item").path("seller").asInt() == id)
                                .mapToLong(
                                        listing -> listing.findPath("percent").asLong())
                                .findFirst()
                                .orElse(0)
                        - market.bonus(id);
                yield changing ? new long[] {percent, percent, percent} : market.firstRow(table, id);
            }
            case FOUND -> {
                boolean shown = page.path("matches")
                        .valueStream()
                        .flatMap(JsonNode::valueStream)
                        .anyMatch(each -> each.asInt() == id);
                yield new long[] {shown || !changing ? 1 : 0};
            }
        };
    }

    @Override
    public void called(Shard shard) {}

    @Override
    public void called(Service service, int key) {}

    /** The first listing or card of a product that has this field somewhere. */
    private JsonNode showing(int product, String field) {
        return page.findParents("product").stream()
                .filter(shown -> shown.path("product").asInt() == product && shown.findValue(field) != null)
                .findFirst()
                .orElseThrow(() -> new Wrong(Flaw.WRONG_PAGE, "it does not show product " + product));
    }

    private static long[] numbers(JsonNode object, String... fields) {
        return Arrays.stream(fields)
                .mapToLong(field -> object.path(field).asLong())
                .toArray();
    }
}
