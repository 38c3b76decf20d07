package io.stowage.cli.night;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.model.schema.WriteExtent;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the steps whose writes somebody has taken back with a RESTORE. If that went back to a state
 * of the timeline, they can run on the table as it is. Any other state, such as one from before a
 * mend, may have rows of theirs.
 */
record RestoredWrites(NightSteps steps, MendDecisions decisions, WantedTimeline timeline) {
  /** Adds to the decisions, and says whether there are new steps that run on the table as it is. */
  boolean require() {
    List<NameWrite> writes = steps.series().timelineOf(timeline.name).writes();
    Set<NightMember> seen = new HashSet<>();
    boolean isNews = false;
    // The newest RESTORE may have undone an earlier one, which is then passed over.
    for (int at = writes.size() - 1; at >= 0; at--) {
      NameWrite restore = writes.get(at);
      if (restore.restored().isEmpty() || !timeline.isOfOutsider(restore)) {
        steps.member(restore.step()).ifPresent(seen::add);
        continue;
      }
      int from = Iterables.indexOf(writes, it -> it.before().equals(restore.restored()));
      for (NameWrite write : writes.subList(Math.clamp(from, 0, at), at)) {
        Optional<NightMember> step =
            steps
                .member(write.step())
                .filter(it -> it.own.isPresent() && !decisions.heldBack.containsKey(it))
                .filter(it -> !seen.contains(it) && write.extent() != WriteExtent.NONE);
        if (step.isPresent() && from >= 0) {
          isNews |= decisions.asIs.put(step.get(), timeline.name);
        } else if (step.isPresent() && write.author().job() > jobOf(restore.restored())) {
          var why =
              new Staleness(
                  Staleness.Cause.EDITED, timeline.name, "a RESTORE has taken the job's rows back");
          decisions.obstacles.add(new MendDecisions.Obstacle(step.get(), why, Optional.empty()));
        }
      }
      at = from < 0 ? at : Math.min(from, at);
    }
    return isNews;
  }

  /** Zero for a state that no job is known to have left. */
  private static long jobOf(String state) {
    Long job = Longs.tryParse(state.substring(state.indexOf('.') + 1));
    return job == null ? 0 : job;
  }
}
