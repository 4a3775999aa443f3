package dev.stillframe.cli;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        description = "Changes a row, or one field of it, if that still has the value that you expect.",
        footer = {
            "With neither --if-was nor --force, it only adds a row. A file has one JSON object for each change:",
            "  {\"key\":7,\"field\":\"title\",\"was\":\"Old\",\"value\":\"New\"}",
            "Each change is an update of its own. One that has been made is passed over, so a file can be run again."
        })
final class PutCommand implements Callable<Integer> {
    @Parameters(
            index = "2",
            arity = "0..1",
            paramLabel = "VALUE",
            description = "The row's or the field's new value, as JSON.")
    @Nullable
    String value;

    @Option(
            names = "--field",
            paramLabel = "NAME",
            description = "Change only this field, such as title or address.city.")
    @Nullable
    String field;

    @Mixin
    ChangeOptions options = new ChangeOptions();

    @Override
    public Integer call() throws IOException {
        Map<String, byte[]> change = options.change();
        TableCalls.addText(change, "field", field);
        TableCalls.addJson(change, "value", "the value", value);
        return options.run(change, false);
    }
}
