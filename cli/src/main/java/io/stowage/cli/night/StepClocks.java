package io.stowage.cli.night;

import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepMoment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Chooses the {@code now()} of each step that runs, so that it never falls along a series. That is
 * the present, since new rows with an old stamp would hide from whoever loads by the time. But a
 * later night's step that is replayed must do what it did, so then all steps go back:
 *
 * <pre>
 * a step that has run            its first clock
 * a correction                   that of the step which it corrects
 * any other                      that of the earliest step after it that has run, or the present
 * one that takes tables as is    the present
 * </pre>
 *
 * A step of the night then gets no earlier clock than a step that it waits for.
 */
final class StepClocks {
  /** A time, and the step whose record has it. */
  private record Clock(long micros, Optional<StepId> source) {}

  private static final Clock PRESENT = new Clock(Long.MAX_VALUE, Optional.empty());
  private static final Comparator<Clock> BY_TIME = Comparator.comparingLong(Clock::micros);

  private final Map<NightMember, Clock> clocks = new HashMap<>();

  StepClocks(NightSteps steps, MendDecisions decisions) {
    if (decisions.running.keySet().stream()
        .allMatch(it -> it.own.isPresent() || steps.isOwn(it.id))) {
      return;
    }
    decisions.running.keySet().stream()
        .filter(step -> step.own.isEmpty())
        .forEach(step -> clocks.put(step, recordedClockOf(step)));
    Clock ofReplays = clocks.values().stream().min(BY_TIME).orElse(PRESENT);
    Map<NightMember, Clock> ofFollowers = new HashMap<>();
    for (NightMember step : steps.members().reversed()) {
      Clock following = ofFollowers.getOrDefault(step, ofReplays);
      Clock own =
          Stream.concat(Stream.of(step), steps.correctedBy(step).stream())
              .filter(it -> it.isDone() && !decisions.resumed.contains(it))
              .map(StepClocks::recordedClockOf)
              .filter(it -> it.micros != 0)
              .findFirst()
              .orElse(following);
      boolean isOfPresent =
          decisions.asIs.get(step).stream()
              .anyMatch(name -> !name.equals(Staleness.FILES) && !NameWrite.isOutside(name));
      clocks.put(step, isOfPresent ? PRESENT : own);
      Clock earliest = BinaryOperator.minBy(BY_TIME).apply(own, following);
      awaitedBy(step, steps)
          .forEach(before -> ofFollowers.merge(before, earliest, BinaryOperator.minBy(BY_TIME)));
    }
    for (NightMember step : steps.members()) {
      for (NightMember before : awaitedBy(step, steps)) {
        if (decisions.runs(before) || before.isDone()) {
          Clock floor =
              decisions.runs(before)
                  ? clocks.getOrDefault(before, PRESENT)
                  : recordedClockOf(before);
          clocks.merge(step, floor, BinaryOperator.maxBy(BY_TIME));
        }
      }
    }
  }

  /** The step whose recorded clock it gets. It is empty for the present. */
  Optional<StepId> sourceFor(NightMember step) {
    return clocks.getOrDefault(step, PRESENT).source;
  }

  private static List<NightMember> awaitedBy(NightMember step, NightSteps steps) {
    return step.own.orElseThrow().node().awaited().stream().map(steps.members()::get).toList();
  }

  /** A step that was no job, such as a query of the catalogs, has the time zero. */
  private static Clock recordedClockOf(NightMember step) {
    NightStep recorded = step.recorded.orElseThrow();
    long micros =
        recorded
            .result()
            .flatMap(it -> it.inputs().moment())
            .map(StepMoment::micros)
            .orElse(TimeUnit.MILLISECONDS.toMicros(recorded.progress().startedAt()));
    return new Clock(micros, Optional.of(step.id));
  }
}
