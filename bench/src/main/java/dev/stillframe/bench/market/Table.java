package dev.stillframe.bench.market;

/** The rows that pages show and updates change. Each row is a few numbers. */
public enum Table {
    /** By user: the session, the tier and the region. */
    VISITOR(Service.AUTH),
    /** By user: the lines, oldest first. */
    CART(Service.STOREFRONT),
    /** By product: the base price. */
    PRICE(Service.PRICING),
    /** By product: the units available and reserved. */
    STOCK(Service.INVENTORY),
    /** By product: the reviews and the stars. */
    RATING(Service.REPUTATION),
    /** By seller: the discount of each tier, before any bonus. */
    OFFER(Service.PROMOTIONS),
    /** By product: 1 if a search finds it. */
    FOUND(Service.CATALOG);

    private final Service service;

    Table(Service service) {
        this.service = service;
    }

    public Service service() {
        return service;
    }
}
