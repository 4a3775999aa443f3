package dev.stillframe.examples.feed;

import dev.stillframe.api.Application;

@Application(
        name = "feed",
        services = {People.class, Posts.class, Timelines.class})
public final class Feed {
    private Feed() {}
}
