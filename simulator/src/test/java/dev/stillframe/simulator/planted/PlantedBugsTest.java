package dev.stillframe.simulator.planted;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Tests the simulator: each of these protocol bugs must make a seed fail. */
class PlantedBugsTest {
    private static final List<PlantedBug> BUGS = List.of(
            new PlantedBug(
                    "A follower acknowledges before its sync",
                    "consensus/Following.java",
                    "Math.min(matchIndex, member.log.durableIndex())",
                    "matchIndex"),
            new PlantedBug(
                    "An empty disk votes like any other",
                    "consensus/Quorum.java",
                    "notBlank += standing == Standing.BLANK ? 0 : 1; joined += standing == Standing.JOINED ? 1 : 0;",
                    "notBlank++; joined += standing == Standing.RETURNED ? 0 : 1;"),
            new PlantedBug(
                    "A disk that looks whole is trusted",
                    "consensus/Quorum.java",
                    "notBlank > majority()",
                    "notBlank >= majority()"),
            new PlantedBug(
                    "A vote ignores the candidate's log",
                    "consensus/RaftMember.java",
                    "return lastTerm != entries.lastTerm() ?",
                    "return lastTerm >= 0 ? 0 : lastTerm != entries.lastTerm() ?"),
            new PlantedBug("A checkpoint is not synced", "checkpoint/CheckpointFile.java", "file.sync();", ""),
            new PlantedBug(
                    "A height is certified before it is committed",
                    "certify/Certifier.java",
                    "Math.min(commitIndex, reachedByMajority(agreed))",
                    "ledger.tip().height()"),
            new PlantedBug(
                    "A replica serves a height whose digest differs",
                    "certify/Mark.java",
                    "Arrays.equals(own.digest(), digest)",
                    "digest != null"),
            new PlantedBug(
                    "An unsealed frame is served",
                    "ledger/Ledger.java",
                    "if (!hasSealed(frame) || frame < oldest().stamp())",
                    "if (frame < oldest().stamp())"),
            new PlantedBug(
                    "A reply is not held",
                    "propose/Replies.java",
                    "hold.release(held.element().stamp())",
                    "held.element().stamp() <= ownSeal"),
            new PlantedBug(
                    "A hold waits for a silent group",
                    "frame/Hold.java",
                    "seal < overdue ? released : Math.min(released, seal)",
                    "Math.min(released, seal)"),
            new PlantedBug(
                    "A reply without a seal leaves no doubt", "frame/Hold.java", "Math.max(doubts[group], stamp)", "0"),
            new PlantedBug(
                    "A new leader forgets the doubts of the last", "frame/Hold.java", "this.doubt = inherited;", ""),
            new PlantedBug(
                    "A word is not confirmed by a majority",
                    "frame/Horizon.java",
                    "followedAt >= pulseAt ||",
                    "pulseAt > 0 ||"),
            new PlantedBug(
                    "A word claims a seal that was not heard",
                    "frame/Hold.java",
                    "Math.min(heard, table.sealed(group))",
                    "heard"),
            new PlantedBug(
                    "A read takes a lack of doubt for order",
                    "frame/Choice.java",
                    "&& View.latestInOrder(groups, words) >= frame",
                    ""),
            new PlantedBug(
                    "A token carries no order to another group",
                    "frame/Choice.java",
                    "if (token == 0)",
                    "if (token >= 0)"),
            new PlantedBug(
                    "A word from before an anchor dates a group",
                    "frame/Anchors.java",
                    "word.heardOf(anchor.group()) > anchor.sealed()",
                    "word.sealed() > 0"),
            new PlantedBug(
                    "An update's reads are not checked for order",
                    "propose/Trial.java",
                    "return verdict == Verdict.STAND;",
                    "return verdict != Verdict.RUN;"),
            new PlantedBug(
                    "A jump of the wall clock is no sign of a suspension",
                    "frame/Frames.java",
                    "JUMP_MICROS = 100_000;",
                    "JUMP_MICROS = Long.MAX_VALUE;"),
            new PlantedBug(
                    "A path may be one call too deep",
                    "chain/Chain.java",
                    "call.depth > limits()",
                    "call.depth - 1 > limits()"),
            new PlantedBug(
                    "A read ignores its token", "frame/Frames.java", "new Choice(this, token,", "new Choice(this, 0,"),
            new PlantedBug("A fresh read is only recent", "frame/Frames.java", "fresh || suspended ?", "suspended ?"),
            new PlantedBug("A frame ignores the staleness limit", "frame/Frames.java", "/ 100 * 99", "* 2"),
            new PlantedBug(
                    "A changed row stays in the cache",
                    "fetch/Feed.java",
                    "cache.changed(group, hash, block.stamp());",
                    ""),
            new PlantedBug(
                    "A row is cached after its change has gone by",
                    "cache/RowCache.java",
                    "changedAt[hash & (changedAt.length - 1)] > frame",
                    "frame < 0"),
            new PlantedBug(
                    "A copy skips the changes since its height",
                    "fetch/Feed.java",
                    "for (Changes.Block block : since.blocks())",
                    "for (Changes.Block block : List.<Changes.Block>of())"),
            new PlantedBug(
                    "A changed row stays in a copy",
                    "fetch/Feed.java",
                    "cache.changed(group, hash, block.stamp()); copies.changed(group, hash, block.stamp());",
                    "cache.changed(group, hash, block.stamp());"),
            new PlantedBug(
                    "A result outlives its table's change",
                    "fetch/Feed.java",
                    "tablesChangedAt[table] = block.stamp();",
                    ""),
            new PlantedBug(
                    "A result is reused across a gap in the changes",
                    "fetch/Feed.java",
                    "Math.max(firstStamp, tablesChangedAt[table])",
                    "tablesChangedAt[table]"),
            new PlantedBug(
                    "A result is reused at a frame that the changes have not reached",
                    "chain/Lineage.java",
                    "!chain.source().hasFollowed(group, call.group.frame())",
                    "(!chain.source().hasFollowed(group, call.group.frame()) && group < 0)"),
            new PlantedBug(
                    "A result is reused at an earlier frame",
                    "chain/Results.java",
                    "hash, 0, call.group.frame())",
                    "hash, 0, Long.MAX_VALUE)"),
            new PlantedBug(
                    "A result forgets the tables of a result that it reused",
                    "chain/Lineage.java",
                    "for (int table : reused.tables)",
                    "for (int table : NONE)"),
            new PlantedBug(
                    "A reused result leaves its groups out of the answer",
                    "chain/Lineage.java",
                    "long rest = groups;",
                    "long rest = 0;"),
            new PlantedBug(
                    "A reused result hides a cycle",
                    "chain/Lineage.java",
                    "contains(hops, hopOf(above))",
                    "contains(NONE, hopOf(above))"),
            new PlantedBug(
                    "A reused result hides its depth", "chain/Lineage.java", "call.depth + depth >", "call.depth >"),
            new PlantedBug(
                    "A reused result hides its sub-reads",
                    "chain/Lineage.java",
                    "charge(call, subReads - 1,",
                    "charge(call, 0,"),
            new PlantedBug(
                    "The cache of a node's own group misses a change",
                    "fetch/ClusterSource.java",
                    "feed.receive(Changes.after(feed.height(), ledger));",
                    "Changes all = Changes.after(feed.height(), ledger); feed.receive(new Changes(all.height(), all.stamp(), all.blocks().stream().map(block -> new Changes.Block(block.stamp(), new dev.stillframe.core.ledger.Written(new int[0], block.written().tables()))).toList()));"),
            new PlantedBug(
                    "That cache is used at a frame that the changes have not reached",
                    "fetch/ClusterSource.java",
                    "hasFollowed(node.group(), group.frame()) ? ownFeed().find(key, hash, group.frame())",
                    "hasFollowed(node.group(), 0) ? ownFeed().find(key, hash, Math.min(group.frame(), ownFeed().stamp()))"),
            new PlantedBug(
                    "A read waits for a runner that has fallen silent",
                    "read/Relays.java",
                    "boolean starved = node.load().isStarved();",
                    "boolean starved = node.load().isStarved(); if (reading.reviewAt != 0) { reading.reviewIn(PATIENCE_MICROS, node); return Verdict.WAIT; }"),
            new PlantedBug(
                    "A chained update skips its conflict check",
                    "propose/RecentWrites.java",
                    "for (Range range : reads)",
                    "for (Range range : List.<Range>of())"),
            new PlantedBug(
                    "An update may be stamped before its token or message",
                    "propose/Trial.java",
                    "if (cut.stamp() <= after)",
                    "if (cut.stamp() <= 0)"),
            new PlantedBug(
                    "A retry without a key runs again under a new leader",
                    "propose/CallJob.java",
                    "if (receipt != null)",
                    "if (receipt != null && key != null)"),
            new PlantedBug(
                    "A deposed leader denies what it proposed",
                    "propose/Replies.java",
                    "&& !mayHaveProposed(forward.attempt())",
                    ""),
            new PlantedBug(
                    "A message is acknowledged before it is committed",
                    "message/Acknowledgements.java",
                    "&& owed.element().delivered().stamp() <= ownSeal",
                    ""),
            new PlantedBug(
                    "A message is sent before it is committed",
                    "message/Courier.java",
                    "return ledger.certified().state();",
                    "return ledger.tip().state();"));

    static Stream<PlantedBug> chosen() {
        return BUGS.stream().filter(bug -> bug.name().matches(System.getProperty("planted")));
    }

    @Test
    void everyBugStillHasItsPlace() {
        assertThat(BUGS).allSatisfy(bug -> assertThat(bug.editedSource()).contains(bug.wrong()));
    }

    @EnabledIfSystemProperty(named = "planted", matches = ".+", disabledReason = "it takes minutes")
    @ParameterizedTest
    @MethodSource("chosen")
    void isCaught(PlantedBug bug, @TempDir Path scratch) throws Exception {
        try (URLClassLoader loader = bug.plantIn(scratch)) {
            Supplier<?> hunt = (Supplier<?>)
                    loader.loadClass(Hunt.class.getName()).getConstructor().newInstance();
            Optional<?> report = (Optional<?>) hunt.get();
            assertThat(report).as(bug.name()).isPresent();
            System.out.println("| " + bug + " | " + report.orElseThrow() + " |");
        }
    }
}
