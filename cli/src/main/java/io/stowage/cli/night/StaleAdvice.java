package io.stowage.cli.night;

import com.google.common.base.Suppliers;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.model.schema.WriteExtent;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Tells the user how to go on from a stale step. It plans each command before it advises that, and
 * says which rows the command would remove.
 */
final class StaleAdvice {
  /** Each takes a plan of the whole night. */
  private static final int MOST_TRIALS = 20;

  private final RerunRequest request;
  private final MendDecisions decided;
  private final BiFunction<RerunRequest, Set<NightMember>, MendDecisions> planner;
  private final Set<NightMember> heldBackAnyway;
  private final Supplier<MendDecisions> ignoringChanges;
  private int trials;

  /**
   * {@code planner} gives the decisions for a request, with some steps held back from the start.
   */
  StaleAdvice(
      RerunRequest request,
      MendDecisions decided,
      BiFunction<RerunRequest, Set<NightMember>, MendDecisions> planner,
      Set<NightMember> heldBackAnyway) {
    this.request = request;
    this.decided = decided;
    this.planner = planner;
    this.heldBackAnyway = heldBackAnyway;
    ignoringChanges =
        Suppliers.memoize(
            () -> planner.apply(request.ignoringChanges().among(Set.of()), heldBackAnyway));
  }

  /** What follows the reason of a stale step. It may be empty. */
  String on(NightMember stale, MendDecisions.Obstacle obstacle) {
    String keeping =
        request.followsChanges() && stale.isDone() && isKept(stale, ignoringChanges.get())
            ? "; to keep it as it is, add --ignore-changes"
            : "";
    return keeping
        + obstacle
            .remedy()
            .filter(step -> step.own.isPresent() && trials++ < MOST_TRIALS && helps(step, stale))
            .map(
                step ->
                    "; to go on as things are%s, add --rerun %s"
                        .formatted(lossBy(step, obstacle.why()), step.job().origin()))
            .orElse("");
  }

  private static boolean isKept(NightMember step, MendDecisions decisions) {
    return !decisions.runs(step) && !decisions.heldBack.containsKey(step);
  }

  /** A command that would leave another step stale in its place is no help. */
  private boolean helps(NightMember remedy, NightMember stale) {
    List<String> forced =
        Stream.concat(request.forced().stream(), Stream.of(remedy.job().origin())).toList();
    MendDecisions tried = planner.apply(request.forcing(forced), heldBackAnyway);
    return tried.runs(remedy)
        && !tried.heldBack.containsKey(stale)
        && tried.heldBack.entrySet().stream()
            .allMatch(
                it ->
                    it.getValue().isEmpty()
                        || decided
                            .heldBack
                            .getOrDefault(it.getKey(), Optional.empty())
                            .isPresent());
  }

  private static String lossBy(NightMember step, Staleness why) {
    String name = why.name();
    if (why.cause() == Staleness.Cause.GONE) {
      return step.job().isWrite() ? " and lose the rows that came from what is gone" : "";
    }
    if (why.detail().equals(Staleness.DROPPED)) {
      return "";
    }
    if (NameWrite.isOutside(name)) {
      return step.job().writesOutside()
          ? " and replace all that the job's target holds"
          : " and replace the job's rows with what it reads now";
    }
    if (step.onlyDoes(name, WriteExtent.NONE, WriteExtent.APPEND, WriteExtent.IF_MISSING)) {
      return step.isDone() && step.job().isWrite()
          ? " and replace the job's rows with what it reads now"
          : "";
    }
    if (step.onlyDoes(name, WriteExtent.NONE, WriteExtent.APPEND, WriteExtent.EDIT)) {
      return " and let the job edit others' rows of " + name;
    }
    return step.onlyDoes(name, WriteExtent.NONE, WriteExtent.APPEND, WriteExtent.SUBPARTITION)
        ? " and lose what others have written to the job's subpartition of " + name
        : " and lose what others have written to " + name;
  }
}
