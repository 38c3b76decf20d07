package io.stowage.cli.night;

import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells why running a step would not repeat or correct what the night has done. */
record RepeatGuard(NightSteps steps) {
  /** It would take the place of its work for another file or other parameters. Then none runs. */
  Optional<String> doubtOn(NightMember step) {
    return steps
        .otherParametersOf(step)
        .or(
            () ->
                steps.leftOutFileOf(step).map("from %s, which this command leaves out"::formatted))
        .filter(_ -> step.isDone())
        .map(
            "it would run again, but the night has run it %s. If this command corrects that, add --absent undo, which takes back what the job wrote. If not, give the night another name"
                ::formatted);
  }

  Optional<String> obstacleTo(NightMember step) {
    return answeredByKey(step).or(() -> newTargetOf(step));
  }

  /** Nothing tells whether such a step's inputs have changed. */
  Optional<String> unknownInputsOf(NightMember step) {
    return answeredByKey(step)
        .filter(_ -> !step.plan.queried().isEmpty() || !steps.externalInputsOf(step).isEmpty());
  }

  /** The record then has nothing of the job but that it is done. */
  private static Optional<String> answeredByKey(NightMember step) {
    return step.job()
        .key()
        .filter(_ -> step.job().isWrite())
        .filter(
            _ ->
                step.result()
                        .filter(it -> it.reads().isEmpty() && it.writes().isEmpty())
                        .isPresent()
                    && step.recorded.orElseThrow().progress().job() == 0)
        .map(
            "a job outside this night has done it under the job_key \"%s\", so the night can neither check nor undo it; mend the night that ran it"
                ::formatted);
  }

  /**
   * A name that meant nothing when the step ran, or the one that it corrects, and that somebody
   * else has given to an object since. The step would now write that.
   */
  private Optional<String> newTargetOf(NightMember step) {
    List<NightStep.StepResult> earlier =
        (step.isDone() ? Stream.of(step) : steps.correctedBy(step).stream())
            .flatMap(it -> it.result().stream())
            .toList();
    return earlier.stream()
        .flatMap(
            result ->
                result.missing().stream()
                    .filter(name -> !result.writes().contains(name))
                    .filter(name -> !step.changesOf(name).isEmpty() && isOthers(name))
                    .filter(name -> !isShadowed(step, name, result)))
        .findFirst()
        .map("it would now write %s, which somebody else has made since it ran"::formatted);
  }

  private boolean isOthers(String name) {
    NightReply.NameTimeline timeline = steps.series().timelineOf(name);
    return !timeline.state().isEmpty()
        && timeline.writes().stream()
            .noneMatch(write -> steps.series().rankOf(write.step().night()).isPresent());
  }

  private boolean isShadowed(NightMember step, String name, NightStep.StepResult result) {
    return steps.namesakesAheadOf(step, name).stream()
        .anyMatch(ahead -> result.writes().contains(ahead) || !result.missing().contains(ahead));
  }
}
