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
                    "Leases: a row that was renewed expires",
                    "updates/mail/Expirer.java",
                    "writable && dueMicros <= builder.timerMicros()",
                    "writable"),
            new PlantedBug(
                    "Leases: a block's own rows do not count against a limit",
                    "updates/lead/LimitedTables.java",
                    "count.bytes += growth;",
                    "count.bytes += 0;"),
            new PlantedBug(
                    "A block enters the log though nobody has reproduced it",
                    "updates/reproduce/Panel.java",
                    "if (hearing.reproduced ||",
                    "if (!hearing.against.isEmpty() || hearing.reproduced ||"),
            new PlantedBug(
                    "A jar that lacks a stored field is deployed",
                    "updates/lead/FieldCheck.java",
                    "if (StoredFields.holdsUnknown(type.codec(), value))",
                    "if (value == null)"),
            new PlantedBug(
                    "An old handler drops a message's new field",
                    "updates/block/UpdateRun.java",
                    "known.refusalOf(method, task.letter())",
                    "null"),
            new PlantedBug(
                    "An erased field is forgotten before it is swept",
                    "updates/deploy/Erasing.java",
                    "standing.plus(added).store(",
                    "standing.store("),
            new PlantedBug(
                    "A deployment's fence lets every row through",
                    "updates/lead/Fences.java",
                    "if (!obstacles.isEmpty())",
                    "if (obstacles == null)"),
            new PlantedBug(
                    "The replies of a discarded block go out",
                    "updates/propose/Proposer.java",
                    "spoilt.discarded();",
                    "spoilt.logged();"),
            new PlantedBug(
                    "A block enters the log behind an entry that it was not run on",
                    "updates/propose/Pipeline.java",
                    "if (spoilt || (product",
                    "if ((product"),
            new PlantedBug(
                    "The index of receipts forgets the blocks of a new leader",
                    "updates/block/ReceiptIndex.java",
                    "index.indexedHeight = index.certainHeight;",
                    "index.indexedHeight = view.height();"),
            new PlantedBug(
                    "Ids go on from the backup's count",
                    "across/backup/Restoration.java",
                    "tally.keyBytes(), ids)",
                    "tally.keyBytes(), tally.ids())"),
            new PlantedBug(
                    "Ids leap alike in every restore",
                    "group/ledger/Tally.java",
                    "random.nextLong(longest / 8, longest)",
                    "longest / 2"),
            new PlantedBug(
                    "Receipts are forgotten before their time",
                    "updates/block/Receipts.java",
                    "ReceiptBatch.timeOf(row.value()) >= before",
                    "ReceiptBatch.timeOf(row.value()) < 0"),
            new PlantedBug(
                    "A follower that applies late skips the receipts and queues",
                    "group/ledger/AppliedBlock.java",
                    "steps.addFirst(block.internal);",
                    ""),
            new PlantedBug(
                    "A fresh read takes any frame",
                    "reads/read/ReadTask.java",
                    "request.consistency() != Consistency.FRAME",
                    "request.consistency() == Consistency.REPLICATED"),
            new PlantedBug(
                    "A lane takes its own group's rows from another frame",
                    "reads/read/LaneSource.java",
                    "loan.frame() == frame",
                    "loan.frame() <= frame"),
            new PlantedBug(
                    "A lane keeps a group's height from another frame",
                    "reads/read/LaneSource.java",
                    "last.frame() == frame",
                    "last.frame() <= frame"),
            new PlantedBug(
                    "A read waits for a reader that has fallen silent",
                    "reads/read/Relays.java",
                    "} else if (trip.doubted) {",
                    "} else if (trip.doubted && id == 0) {"),
            new PlantedBug(
                    "The store reads a leaf's newest version at any frame",
                    "reads/store/Leaf.java",
                    "while (stamp() > frame)",
                    "while (stamp() < 0)"),
            new PlantedBug(
                    "The store's hint serves a version that is newer than the frame",
                    "reads/store/Cursor.java",
                    "&& at.leaf.stamp() <= frame",
                    ""),
            new PlantedBug(
                    "The store's hint serves a frame that was not sealed when it was made",
                    "reads/store/Hint.java",
                    "&& frame <= newest",
                    ""),
            new PlantedBug(
                    "The store's hash index serves a row that is newer than the frame",
                    "reads/store/HashReader.java",
                    "Bucket.stampOf(Bucket.state(memory, line)) > frame ||",
                    ""),
            new PlantedBug(
                    "The store's hash index serves a frame that the feed has not reached",
                    "reads/store/HashIndex.java",
                    "rows.window.covers(frame) &&",
                    ""),
            new PlantedBug(
                    "The store's hash index trails the frame that is sealed",
                    "reads/store/GroupRows.java",
                    "store.hashWriter.flush();",
                    ""),
            new PlantedBug(
                    "The store's hash index points into a leaf that was replaced",
                    "reads/store/Editor.java",
                    "hashWriter.moved(hash, stamp, target.prefix, stored[leaf]);",
                    ""),
            new PlantedBug(
                    "The store serves a frame that the feed has not reached",
                    "reads/store/Window.java",
                    "frame >= oldest && frame <= newest",
                    "frame >= oldest"),
            new PlantedBug(
                    "The store keeps a fetched row after its change has gone by",
                    "reads/store/GroupRows.java",
                    "store.recent.changed(key, length, stamp);",
                    ""),
            new PlantedBug(
                    "The store leaves a changed row among the hot ones",
                    "reads/store/GroupRows.java",
                    "hot != null && editor.has(hot, key, length)",
                    "hot != null && now < 0"),
            new PlantedBug(
                    "The store takes a row that is not hot for absent",
                    "reads/store/Cursor.java",
                    "mark == Leaf.NO_ROW && whole",
                    "mark == Leaf.NO_ROW"),
            new PlantedBug(
                    "The store answers beyond where the fill has come",
                    "reads/store/Table.java",
                    "index != null && index.covers(key, length)",
                    "index != null"),
            new PlantedBug(
                    "The store frees a version that a frame still needs",
                    "reads/store/GroupRows.java",
                    "freeVersions(kept.oldest());",
                    "freeVersions(kept.newest());"),
            new PlantedBug(
                    "The feed's fill skips the changes since its height",
                    "reads/store/GroupRows.java",
                    "change(index, block.stamp(), key, row);",
                    ""),
            new PlantedBug(
                    "The feed keeps its rows across a gap",
                    "reads/store/GroupRows.java",
                    "stop(); showAt(height, stamp);",
                    "showAt(height, stamp);"),
            new PlantedBug(
                    "The feed sends blocks that are not certified",
                    "reads/feed/FeedServer.java",
                    "long newest = ledger.certified().height();",
                    "long newest = ledger.tip().height();"),
            new PlantedBug(
                    "A follower acknowledges before its sync",
                    "group/consensus/Following.java",
                    "Math.min(matchIndex, member.log.durableIndex())",
                    "matchIndex"),
            new PlantedBug(
                    "An empty disk votes like any other",
                    "group/consensus/Quorum.java",
                    "notBlank += standing == Standing.BLANK ? 0 : 1; remembering += standing.remembers() ? 1 : 0;",
                    "notBlank++; remembering += standing == Standing.RETURNED ? 0 : 1;"),
            new PlantedBug(
                    "Witnesses: a group on old disks needs none",
                    "across/witness/Vouching.java",
                    "return hasEnoughAnswers() && !knowsLaterBlock();",
                    "return true;"),
            new PlantedBug(
                    "A disk that looks whole is trusted",
                    "group/consensus/Quorum.java",
                    "return remembering >= majority();",
                    "return notBlank >= majority();"),
            new PlantedBug(
                    "Batons: one is good for many starts",
                    "group/consensus/HeldBaton.java",
                    "if (claimant == NONE)",
                    "if (true)"),
            new PlantedBug(
                    "A vote ignores the candidate's log",
                    "group/consensus/RaftMember.java",
                    "return lastTerm != entries.lastTerm() ?",
                    "return lastTerm >= 0 ? 0 : lastTerm != entries.lastTerm() ?"),
            new PlantedBug(
                    "A leader stays while it hears any follower",
                    "group/consensus/Leadership.java",
                    "&& !suffices(alive())",
                    "&& followers.stream().noneMatch(Progress::isAlive) && !suffices(alive())"),
            new PlantedBug(
                    "Zones: a change may crowd a group's votes",
                    "base/cluster/Spread.java",
                    "isCrowded(group) && isWorse",
                    "group < 0 && isWorse"),
            new PlantedBug(
                    "Zones: a change may leave all readers in one",
                    "base/cluster/Spread.java",
                    "_ -> readersWereApart",
                    "_ -> false"),
            new PlantedBug(
                    "Zones: two timekeepers may share one",
                    "base/cluster/Spread.java",
                    "seen.add(zoneKeyOf(process))",
                    "seen.add(process)"),
            new PlantedBug(
                    "Spares: the old node is heard until the epoch",
                    "updates/control/Fencing.java",
                    "node.clusterVersion() >= Version.SEVEN ? untilEvicted(voters) : untilShunned(groups, processes)",
                    "null"),
            new PlantedBug("A checkpoint is not synced", "group/checkpoint/StateFiles.java", "file.sync();", ""),
            new PlantedBug(
                    "A height is certified before it is committed",
                    "group/certify/Certifier.java",
                    "Math.min(commitIndex, reachedByMajority(agreed))",
                    "ledger.tip().height()"),
            new PlantedBug(
                    "An unsealed frame is served",
                    "group/ledger/Ledger.java",
                    "if (!hasSealed(frame) || frame < oldest().stamp())",
                    "if (frame < oldest().stamp())"),
            new PlantedBug(
                    "A reply is not held",
                    "updates/lead/Replies.java",
                    "hold.release(held.element().stamp())",
                    "held.element().stamp() <= ownSeal"),
            new PlantedBug(
                    "Order: work is stamped without regard to its round",
                    "runtime/frame/OrderGate.java",
                    "Math.max(least, floor + 1)",
                    "least"),
            new PlantedBug(
                    "Order: a leader waits for lost timekeepers for ever",
                    "runtime/frame/OrderGate.java",
                    "|| node.timers().isDue(giveUpAt(heldSince))",
                    ""),
            new PlantedBug(
                    "Order: a word vouches below its low",
                    "runtime/frame/Attestation.java",
                    "low <= frame ?",
                    "low >= 0 ?"),
            new PlantedBug(
                    "Order: a token needs no word of a silent group",
                    "runtime/frame/Cover.java",
                    "least, from, upTo)",
                    "least, from, least)"),
            new PlantedBug(
                    "A word is not confirmed by a majority",
                    "runtime/frame/Horizon.java",
                    "followedAt >= pulseAt ||",
                    "pulseAt > 0 ||"),
            new PlantedBug(
                    "A token carries no order to another group",
                    "runtime/frame/Choice.java",
                    "if (token == 0)",
                    "if (token >= 0)"),
            new PlantedBug(
                    "An update's reads are not checked for order",
                    "updates/lead/UpdateAttempt.java",
                    "leading.frames().orders(at.frame(), groups)",
                    "Verdict.STAND"),
            new PlantedBug(
                    "A jump of the wall clock is no sign of a suspension",
                    "runtime/frame/Frames.java",
                    "return node.host().wallMicros() - monotonicMicros;",
                    "return 0;"),
            new PlantedBug(
                    "Epochs: a signature names the first epoch",
                    "reads/proof/Notary.java",
                    "signer.certify(under.epoch(), digest)",
                    "signer.certify(0, digest)"),
            new PlantedBug(
                    "Stop: a stopped group refuses before it has looked for a receipt",
                    "updates/propose/CallJob.java",
                    "Receipt receipt = findReceipt(builder);",
                    "refuseIfStopped(builder); Receipt receipt = findReceipt(builder);"),
            new PlantedBug(
                    "The notary works out a state on its worker",
                    "reads/proof/Notary.java",
                    "job.height(), job.state(), mostKept)",
                    "job.height(), ledger.atHeight(job.height()).state(), mostKept)"),
            new PlantedBug(
                    "Time: any one wall clock pulls it ahead",
                    "replica/ClockPoll.java",
                    "leasts[leasts.length - majority]",
                    "leasts[leasts.length - 1]"),
            new PlantedBug(
                    "Time: it is never put back",
                    "group/ledger/Skew.java",
                    "Math.abs(errorMicros) <= STEP_MICROS",
                    "-errorMicros <= STEP_MICROS"),
            new PlantedBug(
                    "A path may be one call too deep", "reads/chain/CallTree.java", "depth > host", "depth - 1 > host"),
            new PlantedBug(
                    "A read ignores its token",
                    "runtime/frame/Frames.java",
                    "new Choice(this, token,",
                    "new Choice(this, 0,"),
            new PlantedBug(
                    "A refusal has no token",
                    "runtime/call/Failure.java",
                    "\"{\" + Json.text(fields).substring(1) + \"}\"",
                    "null"),
            new PlantedBug(
                    "A fresh read is only recent", "runtime/frame/Frames.java", "fresh || suspended ?", "suspended ?"),
            new PlantedBug("A frame ignores the staleness limit", "runtime/frame/Frames.java", "/ 100 * 99", "* 2"),
            new PlantedBug(
                    "A chained update skips its conflict check",
                    "updates/lead/RecentWrites.java",
                    "for (Range range : reads)",
                    "for (Range range : List.<Range>of())"),
            new PlantedBug(
                    "An update may be stamped before its token or message",
                    "updates/lead/UpdateAttempt.java",
                    "if (builder.stamp() <= after)",
                    "if (builder.stamp() <= 0)"),
            new PlantedBug(
                    "A retry without a key runs again under a new leader",
                    "updates/propose/CallJob.java",
                    "if (receipt != null)",
                    "if (receipt != null && key != null)"),
            new PlantedBug(
                    "A replica with no vote counts toward a majority",
                    "group/consensus/Quorum.java",
                    "if (replica >= replicas)",
                    "if (replica < 0)"),
            new PlantedBug(
                    "Two votes come or go in one epoch",
                    "base/cluster/NextEpoch.java",
                    "next.voting += Integer.signum(wanted - now.voting());",
                    "next.voting = wanted;"),
            new PlantedBug(
                    "A deposed leader denies what it proposed",
                    "updates/lead/Replies.java",
                    "&& !mayHaveProposed(forward.attempt())",
                    ""),
            new PlantedBug(
                    "A frozen shard takes updates",
                    "updates/lead/WriteGate.java",
                    "if (isPaused(shard) ||",
                    "if (shard.isEmpty() ||"),
            new PlantedBug(
                    "A group handles messages for a shard that has left",
                    "updates/mail/InboxJob.java",
                    "if (elsewhere || !builder.gate()",
                    "if (elsewhere && node.group() < 0 || node.group() < 0 && !builder.gate()"),
            new PlantedBug(
                    "A move leaves out the queues and keys that changed during its copy",
                    "across/move/Copy.java",
                    "+ gather(block.internal(), shard, from, rows)",
                    ""),
            new PlantedBug(
                    "A move leaves out the rows that changed during its copy",
                    "across/move/Copy.java",
                    "gather(block.changes(), shard, from, rows) +",
                    ""),
            new PlantedBug(
                    "A target takes updates before the source has let go",
                    "across/move/Move.java",
                    "return move != null && move.phase != Phase.LEAVING;",
                    "return move != null && move.phase != Phase.LEAVING && move.phase != Phase.CLAIMED;"),
            new PlantedBug(
                    "A source lets go before the target has claimed",
                    "across/move/Departures.java",
                    "arrival.phase() == Move.Phase.CLAIMED",
                    "move.phase() == Move.Phase.FROZEN"),
            new PlantedBug(
                    "A resharding's copy misses deletes",
                    "across/reshard/Sorter.java",
                    "puts.add(new Put(key, null))",
                    "key.clone()"),
            new PlantedBug(
                    "A split leaves rows in the shard of their old number",
                    "across/reshard/Sorter.java",
                    "return owner.shardOf(key, plan.shards());",
                    "return shard.index() % plan.shards();"),
            new PlantedBug(
                    "A merge takes shards that lie in two groups",
                    "across/reshard/Resharder.java",
                    "int index = plan.shards(); index < before;",
                    "int index = before; index < before;"),
            new PlantedBug(
                    "A shard begins to move while it is resharded",
                    "across/move/Move.java",
                    "PlatformRow.RESHARD.key().toBytes()) != null;",
                    "PlatformRow.RESHARD.key().toBytes()) != null && FORMAT < 0;"),
            new PlantedBug(
                    "A sealed resharding lets updates in",
                    "across/reshard/Reshard.java",
                    "return phase != Phase.COPYING && !isDecided()",
                    "return phase != Phase.COPYING && phase != Phase.SEALED && !isDecided()"),
            new PlantedBug(
                    "A move leaves idempotency keys behind",
                    "across/move/ShardRows.java",
                    "ShardState.in(kind) != null",
                    "ShardState.in(kind) != null && kind != PlatformRow.KEYED_BUNDLES"),
            new PlantedBug(
                    "A timer stays with its old shard",
                    "updates/mail/TimerJob.java",
                    "if (!channel.equals(timer.channel()))",
                    "if (channel.from().isEmpty())"),
            new PlantedBug(
                    "A timer runs before any clock has reached it",
                    "updates/mail/TimerJob.java",
                    ", Long.MAX_VALUE);",
                    " + 300_000, Long.MAX_VALUE);"),
            new PlantedBug(
                    "A timer is sent twice",
                    "updates/mail/DueTimers.java",
                    "Timer.cancel(builder.writes(), shard, timer.id());",
                    ""),
            new PlantedBug(
                    "A timer overtakes those that wait for room",
                    "updates/mail/DueTimers.java",
                    "!held.containsKey(to.shard()) && !offer(builder, timer, to, Channel.Backlog.NONE)",
                    "!offer(builder, timer, to, Channel.Backlog.NONE) && !held.containsKey(to.shard())"),
            new PlantedBug(
                    "A timer goes before its resharding has sorted it",
                    "updates/mail/TimerJob.java",
                    "due.orEarlier(sorting.next())",
                    "due"),
            new PlantedBug(
                    "A timer's handler sees its own group's earlier time",
                    "updates/mail/DueTimers.java",
                    ".dueAt(timer.dueMicros())",
                    ""),
            new PlantedBug(
                    "A timer's queue is not put away in a merge",
                    "across/reshard/Participant.java",
                    "MergedQueues.settle(state, plan.service(), before, plan.shards());",
                    "{};"),
            new PlantedBug(
                    "A backfill goes on from the furthest of merged shards",
                    "across/backfill/VisitedRows.java",
                    ".min(Arrays::compareUnsigned)",
                    ".max(Arrays::compareUnsigned)"),
            new PlantedBug(
                    "A follower is answered by the groups that speak first",
                    "reads/export/Gathering.java",
                    "reach >= leastUpTo(holders)",
                    "reach > 0"),
            new PlantedBug(
                    "A message is acknowledged before it is committed",
                    "across/message/Acknowledgements.java",
                    "&& owed.element().delivered().stamp() <= ownSeal",
                    ""),
            new PlantedBug(
                    "A message is named by its number alone",
                    "across/message/Courier.java",
                    "MessageName.drawRun(node.clock().now(), node.host().random())",
                    "1"),
            new PlantedBug(
                    "A message is sent before it is committed",
                    "across/message/Courier.java",
                    "return ledger.certified().state();",
                    "return ledger.tip().state();"));

    static Stream<PlantedBug> chosen() {
        return BUGS.stream().filter(bug -> bug.name().matches(System.getProperty("planted")));
    }

    @Test
    void everyBugStillHasItsPlace() {
        assertThat(BUGS).allSatisfy(bug -> assertThat(bug.editedSource()).contains(bug.wrong()));
    }

    /**
     * Shows that random seeds still catch each bug. It is off unless {@code -Dplanted} names some, because it compiles and hunts
     * each for minutes. Run it after changing a rule, the faults or the checker, and before a release. See "Planted bugs" in
     * journal/simulation.md.
     */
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
