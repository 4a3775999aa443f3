package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.reads.watch.WatchEvent;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.simulator.SimulatedWatch;
import dev.stillframe.simulator.clinic.Clinic;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What an admin can see and change of a table that no method exposes. */
class AdminRowsTest {
    private static final byte[] JAR = ApplicationJar.of(Clinic.class);
    private static final String ANN =
            "{'name':'Ann','age':30,'card':'c1','address':{'city':'Oslo','street':'A'},'debt':null}";

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void aChangeNeedsTheValueThatItExpectsAndMayBeRepeated() {
        assertThat(change("'value':" + ANN).outcome()).isEqualTo("'changed'");
        assertThat(change("'value':" + ANN).outcome()).isEqualTo("'unchanged'");
        assertThat(change("'value':{'age':1}").message()).startsWith("the row exists");
        assertThat(change("'field':'age','was':29,'value':31").message()).isEqualTo("age is 30");
        assertThat(change("'field':'address.city','was':'Oslo','value':null").outcome())
                .isEqualTo("'changed'");
        assertThat(change("'field':'address.city','was':'Oslo','value':null").outcome())
                .isEqualTo("'unchanged'");
        assertThat(rows("patients", "'key':['a',1]")
                        .result()
                        .at("/rows/0/value")
                        .toString())
                .isEqualTo(ANN.replace("'Oslo'", "null").replace('\'', '"'));

        assertThat(change("'delete':true,'was':" + ANN).message()).startsWith("the row is {");
        assertThat(change("'delete':true,'was':" + ANN.replace("'Oslo'", "null"))
                        .outcome())
                .isEqualTo("'changed'");
        assertThat(change("'delete':true,'was':" + ANN).outcome()).isEqualTo("'unchanged'");
        assertThat(change("'field':'age','force':true,'value':1").message()).isEqualTo("there is no such row");
        stage.assertUnharmed();
    }

    /** An {@code Optional} that is null is shown as an empty one is. */
    @Test
    void aRowHasTheValueThatItIsShownWith() {
        for (int id = 0; id < 3; id++) {
            stage.update(0, "patients.admit", id).body();
        }
        JsonNode shown = rows("stays", "'key':0").result().at("/rows/0/value");

        assertThat(Stream.of(
                                "'key':0,'value':" + shown,
                                "'key':0,'delete':true,'was':" + shown,
                                "'key':1,'field':'note','was':'x','value':null",
                                "'key':1,'field':'note','was':null,'value':'x'",
                                "'key':2,'field':'note','was':null,'value':null",
                                "'key':2,'field':'note','was':null,'value':null")
                        .map(members -> stage.update(0, "patients.stays#change", "{" + members + "}")
                                .outcome()))
                .containsExactly("'unchanged'", "'changed'", "'unchanged'", "'changed'", "'changed'", "'unchanged'");
    }

    @Test
    void typesIndexesAndUniqueKeysHold() {
        change("'value':" + ANN).body();
        String rival = "{'key':['b',2],'value':{'age':5,'card':'c1'}}";
        assertThat(stage.update(1, "patients.patients#change", rival).message()).endsWith("by_card is taken");
        assertThat(outcomesOf(
                        rival,
                        "{'key':['a',1],'field':'age','was':30,'value':31}",
                        "{'key':7}",
                        "{'key':['a',1],'value':" + ANN + "}"))
                .containsExactly("key_taken", "changed", "invalid", "unchanged");
        assertThat(change("'field':'age','was':30,'value':-1").message()).contains("nobody is that young");
        change("'field':'age','was':30,'value':31").body();

        assertThat(keysOf("patients", "'index':'by_age','key':30")).isEmpty();
        assertThat(keysOf("patients", "'index':'by_age','start':31,'end':32")).containsExactly("a1");
        assertThat(stage.read(2, "patients.count", "'a'").outcome()).isEqualTo("1");
        stage.assertUnharmed();
    }

    @Test
    void aLocalIndexIsScannedAndKeptToo() {
        String patient = "{'key':['%s',%d],'value':{'age':1,'name':'%s'}}";
        for (String ward : List.of("a", "b", "c")) {
            stage.update(0, "patients.patients#change", patient.formatted(ward, 1, "Zoe"))
                    .body();
            stage.update(0, "patients.patients#change", patient.formatted(ward, 2, "Ann"))
                    .body();
        }
        assertThat(keysOf("patients", "'index':'in_ward','prefix':['b'],'limit':1"))
                .containsExactly("b2", "b1");
        assertThat(keysOf("patients", "'index':'in_ward','limit':4"))
                .containsExactly("a2", "a1", "b2", "b1", "c2", "c1");
        for (String ward : List.of("a", "b", "c")) {
            assertThat(outcomesOf(patient.formatted(ward, 3, "Ann"), patient.formatted(ward, 3, "Bo")))
                    .containsExactly("key_taken", "changed");
        }
        assertThat(stage.update(0, "patients.patients#change", patient.formatted("b", 3, "Ann"))
                        .message())
                .endsWith("in_ward is taken");
    }

    @Test
    void followersAndWatchersSeeAChange() {
        List<String> shown = new ArrayList<>();
        var count = Request.read("patients", "count", "\"a\"".getBytes(UTF_8), null);
        var _ = SimulatedWatch.open(stage.cluster, 1, new WatchRequest(List.of(count), null, false), new Watcher() {
            @Override
            public boolean isReady() {
                return true;
            }

            @Override
            public void show(WatchEvent event) {
                event.changes().forEach(change -> shown.add(new String(((Answer) change.response()).json(), UTF_8)));
            }

            @Override
            public void end(Failure why) {
                shown.add(why.toString());
            }
        });
        stage.runFor(500);
        String token = stage.export(0, (it, done) -> it.changes("patients", "patients", null, done))
                .body()
                .get("token")
                .asText();
        change("'value':" + ANN).body();
        stage.runFor(500);

        assertThat(shown).map(answer -> answer.split(",", 2)[0]).containsExactly("{\"result\":0", "{\"result\":1");
        assertThat(stage.export(0, (it, done) -> it.changes("patients", "patients", token, done))
                        .body()
                        .at("/changes/0/value/name")
                        .asText())
                .isEqualTo("Ann");
    }

    @Test
    void mistakesAreNamed() {
        for (String[] mistake : new String[][] {
            {"'field':'age','was':30,'value':'old'", "value: expected"},
            {"'field':'age','was':30,'value':null", "value: expected"},
            {"'field':'aeg','was':30,'value':1", "Patient has [name, age"},
            {"'field':'age','value':1", "say which value"},
            {"'delete':true", "say which value"},
            {"'delete':true,'field':'age','was':1", "only a whole row"},
            {"'value':null", "cannot be null"},
            {"'vlaue':1", "unknown field \"vlaue\""},
            {"'value':{'age':-1}", "nobody is that young"}
        }) {
            Stage.Reply reply = change(mistake[0]);
            assertThat(reply.code()).as(mistake[0]).isEqualTo("bad_request");
            assertThat(reply.message()).contains(mistake[1]);
        }
        assertThat(rows("patients", "'key':['a']").message()).contains("all of the fields [ward, number]");
        assertThat(rows("patients", "'limit':0").message()).contains("limit: expected a number from 1 to");
        assertThat(rows("patients", "'index':'by_name'").message()).contains("[by_age, by_card, in_ward]");
        assertThat(rows("patients", "'after':'AAEB'").message()).contains("this cursor");
        assertThat(rows("patients", "'shard':'patients-9'").message()).contains("no shard patients-9");
        assertThat(stage.read(0, "patients.patients#rows", "null").code()).isEqualTo("bad_request");
        assertThat(stage.read(0, "patients-0.patients#part", "''").code()).isEqualTo("not_found");
    }

    @Test
    void onlyAnAdminMay() {
        for (String method : List.of("rows", "check", "change")) {
            boolean update = method.equals("change");
            var request = new Request(
                    update,
                    "patients",
                    "patients#" + method,
                    "{}".getBytes(UTF_8),
                    null,
                    0,
                    Consistency.FRAME,
                    null,
                    false,
                    false,
                    "web",
                    false);
            assertThat(stage.cluster.call(0, request))
                    .isInstanceOfSatisfying(
                            Failure.class, failure -> assertThat(failure.code()).isEqualTo(Code.UNAUTHORIZED));
        }
    }

    @Test
    void numbersKeepTheirDigitsAndTheLogNamesWhoChangedThem() {
        String row = "{'key':['a',9007199254740993],'value':{'age':1,'debt':19.90},'by':'ann'}";
        String group = stage.update(0, "patients.patients#change", row)
                .body()
                .get("heights")
                .fieldNames()
                .next();

        var page = (Answer) stage.cluster.call(0, Request.read("patients", "patients#rows", new byte[0], null));
        assertThat(new String(page.json(), UTF_8)).contains("9007199254740993", "19.90");
        assertThat(Stage.log(stage.cluster.awaitLeader(Integer.parseInt(group.substring(1))))
                        .toString())
                .contains("patients#change", "\"by\":\"ann\"", Request.ANONYMOUS);
    }

    @Test
    void pagesMergeTheShardsInTheOrderOfTheKeys() {
        List<String> all = new ArrayList<>();
        for (String ward : List.of("a", "b", "c", "d", "e")) {
            for (int number = 0; number < (ward.equals("b") ? 30 : 2); number++) {
                stage.update(
                                0,
                                "patients.patients#change",
                                "{'key':['%s',%d],'value':{'age':1}}".formatted(ward, number))
                        .body();
                all.add(ward + number);
            }
        }
        for (int limit : new int[] {1, 7, 38, 100}) {
            assertThat(keysOf("patients", "'limit':" + limit)).isEqualTo(all);
            assertThat(keysOf("patients", "'backward':true,'limit':" + limit)).isEqualTo(all.reversed());
        }
        assertThat(rows("patients", "'limit':38").result().get("rows")).hasSize(38);
        assertThat(rows("patients", "'limit':38").result().hasNonNull("next")).isFalse();
        assertThat(keysOf("patients", "'prefix':['b'],'start':['b',28],'limit':1"))
                .containsExactly("b28", "b29");
        assertThat(keysOf("patients", "'start':['c'],'end':['d',1]")).containsExactly("c0", "c1", "d0");
        assertThat(keysOf("patients", "'start':['d'],'end':['d']")).isEmpty();
        assertThat(rows("patients", "'start':['d'],'end':['c']").message()).contains("start comes after its end");
        assertThat(rows("patients", "'prefix':['b']").body().get("heights")).hasSize(1);
    }

    @Test
    void rowsThatEachShardKeepsAreToldApartByTheirShards() {
        for (int shard = 0; shard < 3; shard++) {
            String change = "{'shard':'patients-%d','key':'k','value':%d}".formatted(shard, shard);
            stage.update(0, "patients-" + shard + ".desks#change", change).body();
        }
        assertThat(keysOf("desks", "'limit':1")).hasSize(3);
        assertThat(keysOf("desks", "'limit':1,'backward':true")).hasSize(3);
        assertThat(rows("desks", "'key':'k','shard':'patients-2'").result().findValuesAsText("value"))
                .containsExactly("2");
        assertThat(stage.update(0, "patients.desks#change", "{'key':'k','value':1}")
                        .message())
                .contains("name a shard");
        assertThat(stage.update(0, "patients-3.desks#change", "{'shard':'patients-1','key':'k','value':1}")
                        .code())
                .isEqualTo("rejected");
    }

    @Test
    void aRowWhoseJsonIsOverTheLimitOnAValueIsShownAndEndsItsPage() {
        for (int id = 0; id < 3; id++) {
            stage.update(0, "patients.scan", "{'id':%d,'bytes':2000000}".formatted(id))
                    .body();
        }
        assertThat(rows("scans", "'limit':3").result().get("rows")).hasSize(2);
        assertThat(keysOf("scans", "'limit':3")).containsExactly("0", "1", "2");
    }

    private Stage.Reply change(String members) {
        return stage.update(0, "patients.patients#change", "{'key':{'ward':'a','number':1}," + members + "}");
    }

    private List<String> outcomesOf(String... changes) {
        return stage.read(0, "patients.patients#check", List.of(changes))
                .result()
                .findValuesAsText("outcome");
    }

    private Stage.Reply rows(String table, String members) {
        return stage.readWithin(5_000, 0, "patients." + table + "#rows", "{" + members + "}");
    }

    /** Of all the pages. */
    private List<String> keysOf(String table, String members) {
        List<String> keys = new ArrayList<>();
        String after = "null";
        do {
            JsonNode page = rows(table, members + ",'after':" + after).result();
            page.get("rows").forEach(row -> keys.add(row.get("key").toString().replaceAll("\"\\w+\":|\\W", "")));
            after = page.get("next").toString();
        } while (!after.equals("null") && keys.size() < 100);
        return keys;
    }
}
