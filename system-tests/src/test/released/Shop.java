import dev.stillframe.api.*;

/** Leaves what atomic updates store. Its two services lie in different groups. */
@Application(name = "shop", services = {Shop.Carts.class, Shop.Orders.class})
public final class Shop {
    @Service(name = "carts")
    public static final class Carts {
        @Exposed
        @Atomic
        public static int checkout(Update cx, int orders) {
            return cx.update(Orders::place, orders);
        }
    }

    @Service(name = "orders")
    public static final class Orders {
        static final Table<Long, Integer> ORDERS = Table.of("orders", Long.class, Integer.class);

        /** Returns how many orders there are afterwards. */
        @Exposed
        public static int place(Update cx, int orders) {
            for (int i = 0; i < orders; i++) {
                cx.put(ORDERS, cx.newId(), i);
            }
            return cx.scan(ORDERS, null, null, 1_000).size();
        }
    }
}
