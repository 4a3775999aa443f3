# Bug 2283: the shop charged a total that it had never shown

## Cause

Its button called the benchmark's `checkout`, which buys whatever the cart holds, at the prices of that moment. A cart of $269.73 became an order of $1,170.48. The benchmark's `add_to_cart` likewise
dropped the oldest line of a full cart, and took what was sold out, which then cost the shopper the whole cart.

## Fix

The shop has methods of its own, which call the benchmark's and may reject. `buy` takes the lines and prices that were shown. `pick` refuses an eleventh line, and a unit that is not in stock.
If the last unit goes between an order and its reservation, the order's page offers to put the other lines back.

Buttons now also rest after a click on a link, a slow checkout no longer turns the page, orders name their products, and the header stays in view, above any notice.

## Test

`web/test/shop.test.js`, in Chromium.
