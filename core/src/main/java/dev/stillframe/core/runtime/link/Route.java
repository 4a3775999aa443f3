package dev.stillframe.core.runtime.link;

/** The way to a node: straight there, or through a {@code detour}. */
public record Route(int node, int detour) {
    public static Route direct(int node) {
        return new Route(node, node);
    }
}
