package dev.stillframe.bench.workload;

/** The keys of {@code update_mix}. */
public enum UpdateKind implements Labelled {
    LOGIN,
    PRICE,
    RESTOCK,
    REVIEW,
    ADD_TO_CART,
    CHECKOUT,
    OFFER,
    INDEX;

    /** The page that shows this update's effect to the session that sent it. */
    public PageKind pageAfter() {
        return switch (this) {
            case LOGIN -> PageKind.HOME;
            case ADD_TO_CART, CHECKOUT -> PageKind.CART;
            case PRICE, RESTOCK, REVIEW, INDEX -> PageKind.PRODUCT;
            case OFFER -> PageKind.SELLER;
        };
    }
}
