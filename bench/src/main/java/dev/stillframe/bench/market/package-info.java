/**
 * Quillmarket as {@code examples/quillmarket/CONTRACT.md} describes it: its services, its seeded data and its calls. It shares no
 * code with the application, so that a mistake there is not repeated here.
 */
package dev.stillframe.bench.market;
