package io.stowage.catalog.night;

import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.schema.CopyDesignEditor;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.WriteExtent;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gives a branch's tables the layouts and indexes that others have declared since the writes which
 * it has put back. The steps run in the layout of their time, which gives a REPLACE SUBPARTITION
 * its meaning. If that is no longer the table's, the rows move at the end:
 *
 * <pre>
 * FindMisfits    names t
 * the command    copies the rows of t to a temporary table
 * Refit          empties t, and gives it the published layout
 * the command    inserts the rows
 * COMMIT         adds the indexes and second layouts, which need no rows
 * </pre>
 */
record DesignCarrier(NightBranch branch) {
  List<String> findMisfits() {
    return store().drafts(branch.transaction()).stream()
        .filter(draft -> lacksLayout(draft) && editorOf(draft).hasPublishedColumns())
        .map(NameDraft::name)
        .toList();
  }

  /** Drops the second layouts that were added together with rows which have just been put back. */
  void rewind(String name, List<NameWrite> writes) {
    var editor = new CopyDesignEditor(branch.editor(), name);
    if (editor.isCopyOfPublishedTable()) {
      editor.dropSecondLayouts(
          store().redesigns(0, name).stream()
              .filter(it -> it.part().kind() == Redesign.PartKind.SECOND_LAYOUT)
              .filter(it -> cameWithRows(it, writes))
              .map(it -> it.part().name())
              .collect(Collectors.toSet()));
    }
  }

  private boolean cameWithRows(Redesign redesign, List<NameWrite> writes) {
    return store().isNightOf(branch.user(), redesign.author().night())
        && writes.stream()
            .anyMatch(it -> it.step().equals(redesign.author()) && it.extent() != WriteExtent.NONE);
  }

  void refit(String name) {
    NameDraft draft =
        store()
            .draft(branch.transaction(), name)
            .filter(it -> !changedParts(it, Redesign.PartKind.LAYOUT).isEmpty())
            .filter(it -> editorOf(it).hasPublishedColumns())
            .orElseThrow(() -> ReceiptRequest.overtakenAt(name));
    editorOf(draft).emptyInPublishedLayout();
  }

  /** Throws if a part cannot be kept, unless a step has given the table other columns anyway. */
  void prepareToPublish(NameDraft draft) {
    CopyDesignEditor editor = editorOf(draft);
    if (!editor.isCopyOfPublishedTable()) {
      return;
    }
    Set<String> layouts = changedParts(draft, Redesign.PartKind.SECOND_LAYOUT);
    if (editor.hasPublishedColumns()) {
      if (lacksLayout(draft)) {
        throw ReceiptRequest.overtakenAt(draft.name());
      }
      editor.takePublishedSecondLayouts(layouts);
    } else if ((lacksLayout(draft) || editor.lacksAnyOf(layouts))
        && draft.writes().stream().noneMatch(write -> write.extent() == WriteExtent.OBJECT)) {
      throw new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "this mend gives \"%s\" other columns, and so cannot keep the layouts that it has been given since; change the columns by hand"
              .formatted(draft.name()));
    }
    editor.takePublishedIndexes(changedParts(draft, Redesign.PartKind.INDEX));
    carriedBy(draft).forEach(it -> store().forgetDraftOf(branch.transaction(), it));
  }

  private boolean lacksLayout(NameDraft draft) {
    CopyDesignEditor editor = editorOf(draft);
    return editor.isCopyOfPublishedTable()
        && !editor.hasPublishedLayout()
        && !changedParts(draft, Redesign.PartKind.LAYOUT).isEmpty();
  }

  private Set<String> changedParts(NameDraft draft, Redesign.PartKind kind) {
    return carriedBy(draft).stream()
        .map(Redesign::part)
        .filter(part -> part.kind() == kind)
        .map(Redesign.DesignPart::name)
        .collect(Collectors.toSet());
  }

  /** The later changes, but for those that the branch's own steps have repeated or corrected. */
  private List<Redesign> carriedBy(NameDraft draft) {
    return draft.rewinding().filter(it -> !it.revision().isEmpty()).stream()
        .flatMap(
            rewinding ->
                store().redesigns(0, draft.name()).stream()
                    .filter(
                        it ->
                            it.at() > rewinding.from()
                                || cameWithRows(
                                    it, branch.timelines().read(draft.name(), rewinding.from())))
                    .filter(it -> !isSuperseded(it)))
        .toList();
  }

  private boolean isSuperseded(Redesign published) {
    long night = published.author().night();
    return store().isWithdrawn(published.author())
        ? store().results(branch.transaction()).stream().anyMatch(it -> it.step().night() == night)
        : store().redesigns(branch.transaction(), published.table()).stream()
            .anyMatch(it -> it.part().equals(published.part()) && it.author().night() == night);
  }

  private CopyDesignEditor editorOf(NameDraft draft) {
    return new CopyDesignEditor(branch.editor(), draft.name());
  }

  private NightStore store() {
    return branch.store();
  }
}
