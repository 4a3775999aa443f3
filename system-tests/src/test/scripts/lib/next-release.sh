# A test build of the release after this one, for the scripts on upgrades with no pause. Source it after repro.sh.

# next_release: installs it in $WORK/next, which can then be ROOT. It is this checkout's build with the next cluster version,
# and one gated addition: a row that each group writes, and a message that each node sends to the controller.
next_release() {
  local home=$WORK/next core=core/src/main/java/dev/stillframe/core module
  OLD_VERSION=$(sed -n 's/.*int NEWEST = \([0-9]*\);/\1/p' $core/base/cluster/Version.java)
  NEW_VERSION=$((OLD_VERSION + 1))
  mkdir -p "$home/sources"
  cp -R dist "$home/dist"
  ln -s dist/bin/stillframe "$home/stillframe"
  # The compiler copies a constant into each class that uses it.
  grep -rl 'Version\.\(NEWEST\|OLDEST\)' {core,cluster,server,cli}/src/main/java | xargs cp --parents -t "$home/sources"

  amend() {
    [ -f "$home/sources/$core/$1" ] || cp --parents "$core/$1" "$home/sources"
    cp "$home/sources/$core/$1" "$WORK/unamended"
    sed -i "$2" "$home/sources/$core/$1"
    ! cmp -s "$home/sources/$core/$1" "$WORK/unamended" || broken "the next release cannot be built: $1 has no place for $2"
  }
  amend base/cluster/Version.java "s/OLDEST = [0-9]*;/OLDEST = $OLD_VERSION;/; s/NEWEST = [0-9]*;/NEWEST = $NEW_VERSION;/"
  amend base/cluster/Version.java 's/return "[0-9.]*";/return "next";/'

  amend group/ledger/PlatformRow.java 's/^    REPAIR_HOLD(.*/& NOVELTY(in(Space.CHANGE).tag(99)),/'
  for file in group/ledger/PlatformRow group/ledger/ShardState group/catalog/Equipment across/backup/Restoration; do
    amend $file.java 's/ REPAIR_HOLD,/& NOVELTY,/'
  done
  amend updates/lead/BlockBuilder.java "s/^        enterClusterVersion(previous);/& \
    byte[] novelty = dev.stillframe.core.group.ledger.PlatformRow.NOVELTY.key().toBytes(); \
    if (run.regime().version() >= $NEW_VERSION \&\& run.state().get(novelty) == null) { \
      add(new Item.Write(novelty, \"the new row\".getBytes())); System.err.println(\"writes the new row of g\" + node.group()); }/"

  amend updates/control/ControlNote.java 's/permits Standing,/& ControlNote.Novelty,/; s/^    record Founded(.*/& record Novelty() implements ControlNote {}/'
  amend updates/control/ControlNote.java 's/return switch (in.below([0-9]*)) {/return switch (in.below(100)) { case 99 -> new Novelty();/'
  amend updates/control/ControlNote.java 's/switch (this) {/& case Novelty _ -> out.u8(99);/'
  amend replica/Control.java 's/switch (note) {/& case ControlNote.Novelty _ -> System.err.println("has the new message");/'
  amend replica/Control.java "s/shunning.hear(call);/& if (node.clusterVersion() >= $NEW_VERSION) { node.send(from, new ControlNote.Novelty()); }/"

  for module in core cluster server cli; do
    mkdir -p "$home/$module"
    "$JAVA_HOME/bin/javac" -J-XX:TieredStopAtLevel=1 -proc:none -nowarn -parameters -cp "$home/dist/lib/*" -d "$home/$module" \
      $(find "$home/sources/$module" -name '*.java') &&
      "$JAVA_HOME/bin/jar" uf "$home"/dist/lib/stillframe-$module*.jar -C "$home/$module" . || broken "the next release does not compile"
  done
}
