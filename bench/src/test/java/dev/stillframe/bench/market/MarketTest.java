package dev.stillframe.bench.market;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.workload.Data;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The indexes are computed backward from the formulas, so they are held to a plain scan of every product. */
class MarketTest {
    @ParameterizedTest
    @CsvSource({"1,1", "150,1", "4321,1", "4321,3", "150,10"})
    void indexesAgreeWithAScan(int products, int spread) {
        Market market = new Market(9, new Data(products, 10, 37, 5), new Layout(12, spread));
        for (int seller = 0; seller < 37; seller++) {
            int wanted = seller;
            assertThat(market.productsOf(seller, 16))
                    .isEqualTo(IntStream.range(0, products)
                            .filter(p -> market.seller(p) == wanted)
                            .limit(16)
                            .toArray());
        }
        for (int term = 0; term < market.terms(); term++) {
            for (int list = 0; list < Market.SEARCHED_SHARDS; list++) {
                int wanted = term;
                int shard = market.firstSearchedShard(term) + list;
                assertThat(market.matches(term, _ -> true)[list])
                        .isEqualTo(IntStream.range(0, products)
                                .filter(p -> market.term(p) == wanted)
                                .filter(p -> market.layout()
                                                .shardOf(Service.CATALOG, p)
                                                .number()
                                        == shard)
                                .limit(10)
                                .toArray());
            }
        }
    }
}
