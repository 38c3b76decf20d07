package io.stowage.catalog.night;

import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;

/** Checks that a branch loses nothing that others have done, and adds what it lacks of that. */
record BranchPublisher(NightBranch branch) {
  /**
   * Call it just before COMMIT. It gives back what was only read, and throws if the rest is late.
   */
  void prepareToPublish() {
    for (NameDraft draft : branch.store().drafts(branch.transaction())) {
      if (draft.rewinding().isPresent() && !giveBackIfOnlyRead(draft)) {
        prepareToPublish(draft);
      }
    }
  }

  private boolean giveBackIfOnlyRead(NameDraft draft) {
    String name = draft.name();
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    boolean isOnlyRead =
        draft.writes().isEmpty()
            && (rewinding.revision().isEmpty()
                || rewinding.hidden().isEmpty()
                || draft.state().equals(branch.timelines().stateOf(name)));
    if (isOnlyRead) {
      branch.editor().release(name);
    }
    return isOnlyRead;
  }

  private void prepareToPublish(NameDraft replayed) {
    String name = replayed.name();
    NameDraft draft = replayed;
    if (draft.writes().isEmpty()) {
      // Its writers have run again and written elsewhere, so only the rewind is to be published.
      draft = draft.unwritten();
      branch.store().put(branch.transaction(), draft);
    }
    draft = new WriteCarrier(branch).catchUp(draft);
    NameDraft.Rewinding rewinding = draft.rewinding().orElseThrow();
    if (!branch.timelines().read(name, rewinding.from()).stream()
        .allMatch(
            write ->
                rewinding.carried().contains(write.at())
                    || branch.store().isNightOf(branch.user(), write.step().night()))) {
      throw ReceiptRequest.overtakenAt(name);
    }
    if (branch.names().objects().mendsCarefully()) {
      var attributes = new NightAttributes(branch.store(), branch.names(), branch.user());
      branch.timelines().read(name, rewinding.from()).stream()
          .filter(write -> !rewinding.carried().contains(write.at()))
          .forEach(write -> attributes.undo(write.step(), name));
      new DesignCarrier(branch).prepareToPublish(draft);
    }
    boolean isAsPublished =
        !rewinding.isWritten()
            && rewinding.position() == NameWrite.END
            && branch.editor().hasSameAttributes(name);
    boolean hasOwnWrite = replayed.writes().stream().anyMatch(write -> write.at() == 0);
    if (!(rewinding.mayPublish() && (hasOwnWrite || branch.editor().mayReplace(name, true)))) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "permission denied to put \"%s\" back; that takes its owner, or INSERT and DELETE if only rows change"
              .formatted(name));
    }
    if (isAsPublished) {
      branch.editor().release(name);
    } else {
      branch
          .editor()
          .requireColumnsFor(
              name,
              reader ->
                  branch
                      .store()
                      .writes(reader, 0)
                      .noneMatch(
                          write -> branch.store().isNightOf(branch.user(), write.step().night())));
    }
  }
}
