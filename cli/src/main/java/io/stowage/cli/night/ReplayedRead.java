package io.stowage.cli.night;

import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.model.schema.WriteExtent;
import java.util.List;
import java.util.Optional;

/**
 * One input of a step that only the record has, such as a later night's. Nobody has asked for that
 * step to follow its inputs, so it must find what it found before, apart from what mends change.
 *
 * <pre>
 * delivery   Monday's rows   Tuesday's rows   Monday's rows, corrected
 *                            the replay of Tuesday's MERGE is shown this version
 * </pre>
 */
record ReplayedRead(WantedTimeline timeline, NightMember step, NightSeries series) {
  /** The kept version to show it, if its place in the timeline has another. */
  Optional<String> versionToShow() {
    return readState()
        .filter(_ -> !isAsItWas() && timeline.slots.stream().noneMatch(timeline::isActive))
        .filter(state -> series.allows(new NightCall.CanShow(timeline.name, state)));
  }

  boolean isLost() {
    return !isAsItWas() && versionToShow().isEmpty();
  }

  private boolean isAsItWas() {
    if (!timeline.needsFormerInputs(step) || timeline.isWrittenBy(step)) {
      return true;
    }
    NightStep.StepResult result = step.result().orElseThrow();
    Optional<String> then =
        readState().or(() -> Optional.of("").filter(_ -> result.missing().contains(timeline.name)));
    int point = timeline.pointOf(step);
    if (then.isEmpty()
        || (then.get().equals(timeline.stateAt(point)) && !timeline.isChanged(point))) {
      return true;
    }
    List<NameWrite> newestFirst =
        timeline.slots.subList(0, point).reversed().stream()
            .filter(slot -> !timeline.isLate(slot))
            .flatMap(slot -> slot.write().stream())
            .toList();
    for (NameWrite write : newestFirst) {
      if (!timeline.isOfOutsider(write) && write.startsAfresh()) {
        return true;
      }
      if (timeline.isOfOutsider(write)
          && write.extent() != WriteExtent.NONE
          && write.author().doneAt() > result.doneAt()) {
        return false;
      }
    }
    return timeline.isChanged(point) || !newestFirst.stream().allMatch(timeline::isOfOutsider);
  }

  private Optional<String> readState() {
    return step.result().map(result -> result.reads().get(timeline.name));
  }
}
