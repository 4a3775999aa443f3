package dev.stillframe.bench.market;

import dev.stillframe.bench.workload.PageKind;
import dev.stillframe.bench.workload.UpdateKind;

/** A call that a workload makes. */
public sealed interface Call {
    /** The user of an anonymous page, or of an update that a seller sends. */
    int NO_USER = -1;

    String path();

    /** The argument as compact JSON, with its fields in the documented order. */
    String argument();

    default String describe() {
        return path() + " " + argument();
    }

    /** A page. Its subject is the product, term or seller that it is about, if any. */
    record Page(PageKind kind, int user, int session, int subject, int items) implements Call {
        @Override
        public String path() {
            return switch (kind) {
                case PRODUCT -> "/v1/read/storefront/product";
                case SEARCH -> "/v1/read/storefront/search";
                case CART -> "/v1/read/storefront/cart";
                case SELLER -> "/v1/read/storefront/seller";
                case HOME -> "/v1/read/storefront/home";
            };
        }

        @Override
        public String argument() {
            String visitor = user == NO_USER ? "" : "\"user\":" + user + ",\"session\":" + session;
            String about = switch (kind) {
                case PRODUCT -> "\"product\":" + subject;
                case SEARCH -> "\"term\":" + subject + ",\"items\":" + items;
                case SELLER -> "\"seller\":" + subject + ",\"items\":" + items;
                case CART, HOME -> "";
            };
            return "{" + visitor + (visitor.isEmpty() || about.isEmpty() ? "" : ",") + about + "}";
        }
    }

    /** A read that exists to be refused. */
    record Runaway(boolean cyclic, int user, int product) implements Call {
        @Override
        public String path() {
            return cyclic ? "/v1/read/storefront/loop" : "/v1/read/storefront/dive";
        }

        @Override
        public String argument() {
            return "{\"user\":" + user + ",\"product\":" + product + "}";
        }

        public String expectedCode() {
            return cyclic ? "cycle" : "too_deep";
        }
    }

    /** An update. Its amount is the region, cents, units, stars, session, percent or flag that its kind takes. An offer has a seller in its product's place. */
    record Update(UpdateKind kind, int user, int product, int amount) implements Call {
        public Service service() {
            return switch (kind) {
                case LOGIN -> Service.AUTH;
                case PRICE -> Service.PRICING;
                case RESTOCK -> Service.INVENTORY;
                case REVIEW -> Service.REPUTATION;
                case ADD_TO_CART, CHECKOUT -> Service.STOREFRONT;
                case OFFER -> Service.PROMOTIONS;
                case INDEX -> Service.CATALOG;
            };
        }

        /** The id by which its service is sharded. */
        public int shardKey() {
            return user == NO_USER || kind == UpdateKind.REVIEW ? product : user;
        }

        @Override
        public String path() {
            return "/v1/update/" + service().label() + "/" + kind.label();
        }

        @Override
        public String argument() {
            return switch (kind) {
                case LOGIN -> "{\"user\":" + user + ",\"region\":" + amount + "}";
                case PRICE -> "{\"product\":" + product + ",\"cents\":" + amount + "}";
                case RESTOCK -> "{\"product\":" + product + ",\"units\":" + amount + "}";
                case REVIEW -> "{\"product\":" + product + ",\"stars\":" + amount + "}";
                case ADD_TO_CART -> "{\"user\":" + user + ",\"product\":" + product + "}";
                case OFFER -> "{\"seller\":" + product + ",\"percent\":" + amount + "}";
                case INDEX -> "{\"product\":" + product + ",\"found\":" + (amount != 0) + "}";
                case CHECKOUT -> "{\"user\":" + user + ",\"session\":" + amount + ",\"product\":" + product + "}";
            };
        }
    }
}
