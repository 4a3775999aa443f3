package dev.stillframe.bench.load;

import dev.stillframe.bench.draw.Mixer;
import dev.stillframe.bench.draw.Shuffle;
import dev.stillframe.bench.draw.Weighted;
import dev.stillframe.bench.draw.Zipf;
import dev.stillframe.bench.load.Arrivals.Stream;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.workload.PageKind;
import dev.stillframe.bench.workload.Phase;
import dev.stillframe.bench.workload.UpdateKind;
import dev.stillframe.bench.workload.Workload;
import java.util.random.RandomGenerator;

/** Decides what each arrival of one phase asks for. */
public final class Shoppers {
    private final long seed;
    private final Market market;
    private final Phase phase;
    private final Phase.Traffic traffic;
    private final Weighted<PageKind> pageMix;
    private final Weighted<UpdateKind> updateMix;
    private final Zipf products;
    private boolean cyclic;

    public Shoppers(long seed, Market market, Phase phase) {
        this.seed = seed;
        this.market = market;
        this.phase = phase;
        traffic = phase.traffic();
        pageMix = new Weighted<>(traffic.pageMix());
        updateMix = new Weighted<>(traffic.updateMix());
        products = new Zipf(market.data().products(), traffic.productSkew());
    }

    /** From the busiest user down. */
    public static Shuffle usersByRank(Workload workload) {
        return new Shuffle(workload.data().users(), Mixer.derive(workload.seed(), Stream.USERS.ordinal()));
    }

    public Call draw(RandomGenerator random, long dueNanos, int user, int session) {
        if (random.nextDouble(phase.pages() + phase.updates()) < phase.updates()) {
            Stream ranking = random.nextDouble() < traffic.hotWrites() ? Stream.READ_RANKING : Stream.WRITE_RANKING;
            return update(random, user, session, product(random, ranking, dueNanos));
        }
        int product = product(random, Stream.READ_RANKING, dueNanos);
        if (random.nextDouble() < traffic.runaway()) {
            cyclic = !cyclic;
            return new Call.Runaway(cyclic, user, product);
        }
        PageKind kind = pageMix.draw(random);
        boolean anonymous = kind != PageKind.CART && random.nextDouble() < traffic.anonymous();
        int subject = switch (kind) {
            case PRODUCT -> product;
            case SEARCH -> market.term(product);
            case SELLER -> market.seller(product);
            case CART, HOME -> 0;
        };
        return new Call.Page(kind, anonymous ? Call.NO_USER : user, session, subject, items(random));
    }

    boolean readsAfterWrite(RandomGenerator random) {
        return random.nextDouble() < traffic.readAfterWrite();
    }

    private Call.Update update(RandomGenerator random, int user, int session, int product) {
        UpdateKind kind = updateMix.draw(random);
        return switch (kind) {
            case LOGIN -> new Call.Update(kind, user, product, random.nextInt(Market.REGIONS));
            case PRICE -> new Call.Update(kind, Call.NO_USER, product, random.nextInt(100, 20_000));
            case RESTOCK ->
                new Call.Update(
                        kind, Call.NO_USER, product, Math.max(1, market.data().stock()));
            case REVIEW -> new Call.Update(kind, user, product, random.nextInt(1, 6));
            case ADD_TO_CART, CHECKOUT -> new Call.Update(kind, user, product, session);
            case OFFER -> new Call.Update(kind, Call.NO_USER, market.seller(product), random.nextInt(30));
            case INDEX -> new Call.Update(kind, Call.NO_USER, product, random.nextInt(2));
        };
    }

    private int product(RandomGenerator random, Stream ranking, long dueNanos) {
        long period = traffic.driftS() == 0 ? 0 : (long) Math.floor((double) dueNanos / 1e9 / traffic.driftS());
        long shuffleSeed = Mixer.derive(Mixer.derive(seed, ranking.ordinal()), period);
        return new Shuffle(market.data().products(), shuffleSeed).idAt(products.draw(random));
    }

    private int items(RandomGenerator random) {
        double ratio = (traffic.mostItems() + 1.0) / traffic.fewestItems();
        return Math.min(traffic.mostItems(), (int) (traffic.fewestItems() * Math.pow(ratio, random.nextDouble())));
    }
}
