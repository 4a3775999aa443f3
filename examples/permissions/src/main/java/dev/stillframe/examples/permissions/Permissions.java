package dev.stillframe.examples.permissions;

import dev.stillframe.api.Application;

@Application(
        name = "permissions",
        services = {Relations.class, Files.class})
public final class Permissions {
    private Permissions() {}
}
