package dev.stillframe.examples.studio;

import dev.stillframe.api.Application;

@Application(
        name = "studio",
        services = {Members.class, Folders.class, Drafts.class})
public final class Studio {
    private Studio() {}
}
