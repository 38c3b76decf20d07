package io.stowage.catalog.night;

import com.google.protobuf.ByteString;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.InterimVersions;
import io.stowage.catalog.schema.PastTableReader;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Gives the steps that a branch replays the versions which they have read, and keeps those which
 * the next nights will need.
 */
record BranchVersions(NightBranch branch) {
  /** The state that a job has left, which is the only kind that an entry of the history has. */
  private static final Pattern LEFT_BY_JOB = Pattern.compile("\\d+\\.(\\d+)");

  boolean canShow(NightCall.CanShow call) {
    return find(call.name(), call.state()).isPresent();
  }

  void show(NightCall.ShowVersion call) {
    String name = call.name();
    PastTableReader.ReadableVersion version =
        find(name, call.state())
            .filter(_ -> draftOf(name).stream().allMatch(draft -> draft.writes().isEmpty()))
            .orElseThrow(() -> ReceiptRequest.overtakenAt(name));
    branch.vacate(version.tableId(), name);
    branch.editor().putTable(name, version, ByteString.EMPTY);
    branch.editor().tolerateRowChanges(name);
    var onlyRead =
        new NameDraft.Rewinding(
            NameWrite.END,
            NameWrite.END,
            "",
            TouchedUnits.EVERYTHING,
            List.of(),
            false,
            false,
            Optional.empty());
    store().put(transaction(), new NameDraft(name, call.state(), List.of(), Optional.of(onlyRead)));
  }

  private Optional<PastTableReader.ReadableVersion> find(String name, String state) {
    return new PastUnitFinder(branch.timelines(), branch.user(), name, NameWrite.END)
        .versionIn(state);
  }

  /** It keeps nothing of a copy that has later writes in units which were not put back. */
  void keep(String name) {
    draftOf(name)
        .filter(draft -> !draft.writes().isEmpty() && draft.writes().getLast().at() == 0)
        .filter(draft -> draft.rewinding().filter(it -> lacksLaterWrites(name, it)).isPresent())
        .map(draft -> LEFT_BY_JOB.matcher(draft.state()))
        .filter(Matcher::matches)
        .ifPresent(
            state -> InterimVersions.keep(branch.names(), name, Long.parseLong(state.group(1))));
  }

  private boolean lacksLaterWrites(String name, NameDraft.Rewinding rewinding) {
    return branch.timelines().read(name, rewinding.position()).stream()
        .filter(write -> !rewinding.carried().contains(write.at()))
        .flatMap(write -> write.units().all().stream())
        .allMatch(unit -> TouchedUnits.covers(rewinding.hidden(), unit));
  }

  private Optional<NameDraft> draftOf(String name) {
    return store().draft(transaction(), name);
  }

  private long transaction() {
    return branch.names().scope().transaction();
  }

  private NightStore store() {
    return branch.timelines().store();
  }
}
