package dev.stillframe.cli;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "delete",
        description = "Deletes a row, if it still has the value that you expect.",
        footer = {
            "A file has one JSON object for each row, as `stillframe rows` and `stillframe export` write them:",
            "  {\"key\":7,\"value\":{\"title\":\"Old\"}}",
            "Each deletion is an update of its own. A row that is gone is passed over, so a file can be run again."
        })
final class DeleteCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "SERVICE.TABLE", description = "Such as catalog.items.")
    String table = "";

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "KEY",
            description = "As JSON. A record may be an array of its fields.")
    @Nullable
    String key;

    @Mixin
    ChangeOptions options = new ChangeOptions();

    @Override
    public Integer call() throws IOException {
        Map<String, byte[]> change = new LinkedHashMap<>();
        TableCalls.addJson(change, "key", "the key", key);
        return options.run(table, change, true);
    }
}
