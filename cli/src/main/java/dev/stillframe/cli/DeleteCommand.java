package dev.stillframe.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "delete",
        description = "Deletes a row, if it still has the value that you expect.",
        footer = {
            "A file has one JSON object for each row, as `stillframe rows` and `stillframe export` write them:",
            "  {\"key\":7,\"value\":{\"title\":\"Old\"}}",
            "Each deletion is an update of its own. A row that is gone is passed over, so a file can be run again."
        })
final class DeleteCommand implements Callable<Integer> {
    @Mixin
    ChangeOptions options = new ChangeOptions();

    @Override
    public Integer call() throws IOException {
        return options.run(options.change(), true);
    }
}
