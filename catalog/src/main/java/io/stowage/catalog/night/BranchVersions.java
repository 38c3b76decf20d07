package io.stowage.catalog.night;

import com.google.protobuf.ByteString;
import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.TouchedUnits;
import io.stowage.catalog.schema.InterimVersions;
import io.stowage.catalog.schema.PastTableReader;
import io.stowage.catalog.table.TableVersion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Gives the steps that a branch replays the versions which they have read, and keeps those which
 * the next nights will need.
 */
record BranchVersions(NightBranch branch) {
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

  void keep(String name) {
    draftOf(name)
        .filter(it -> it.rewinding().isPresent() && !it.writes().isEmpty())
        .ifPresent(
            draft ->
                withoutLaterWrites(draft)
                    .ifPresent(
                        it -> InterimVersions.keep(branch.names(), name, it, draft.state())));
  }

  /**
   * The branch's copy still has later writes in the units that were not put back. This is empty if
   * those cannot be taken out.
   */
  private Optional<TableVersion> withoutLaterWrites(NameDraft draft) {
    String name = draft.name();
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    Optional<TableVersion> copy =
        branch.editor().current(name).map(PastTableReader.ReadableVersion::version);
    var past = new PastUnitFinder(branch.timelines(), branch.user(), name, rewinding.position());
    Map<Long, Optional<PastUnitFinder.FoundFiles>> former = new TreeMap<>();
    for (NameWrite write : past.writes()) {
      for (long unit :
          rewinding.carried().contains(write.at()) ? Set.<Long>of() : write.units().all()) {
        if (!TouchedUnits.covers(rewinding.hidden(), unit)) {
          boolean isMixed =
              unit == TouchedUnits.ALL
                  || draft.writes().stream()
                      .anyMatch(
                          it ->
                              it.at() == 0
                                  && it.units().under(write.units().scheme()).touches(unit));
          former.computeIfAbsent(
              unit, _ -> isMixed ? Optional.empty() : past.filesAt(past.pointOf(write.at()), unit));
        }
      }
    }
    return former.isEmpty()
        ? copy
        : PastUnitFinder.FoundFiles.allOf(List.copyOf(former.values()))
            .filter(
                found -> copy.filter(it -> past.hasUnitsOf(it) && past.fit(found, it)).isPresent())
            .filter(found -> found.sources().stream().allMatch(it -> it.erasingThrough() == 0))
            .map(found -> branch.spliced(copy.orElseThrow(), former.keySet(), found));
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
