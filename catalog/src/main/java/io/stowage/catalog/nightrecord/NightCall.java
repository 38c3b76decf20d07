package io.stowage.catalog.nightrecord;

import java.util.List;
import java.util.Optional;
import java.util.Set;

/** What {@code stowage run} and the system tables ask of the record. Each may be sent twice. */
public sealed interface NightCall {
  /** A call that changes something. */
  sealed interface NightChange extends NightCall {}

  /** A change to the caller's transaction, which makes that the branch of a mend. */
  sealed interface BranchChange extends NightChange {}

  /** One run of a night. A call that names any but the latest is rejected. */
  record RunId(long night, long run) {}

  /**
   * Cancels the jobs of the night's earlier runs, and refuses any more. The reply has the night,
   * unless one of those is still publishing outside the cluster.
   */
  record BeginRun(String name, String token, Night.RunTerms terms) implements NightChange {}

  /** {@code script} lets the mend of another night replay the step. It is sent only once. */
  record ListedStep(
      long id, NightStep.StepPlan plan, String state, String detail, Optional<String> script) {}

  /** Adds steps to the night, or gives them their places in this run. */
  record PutSteps(RunId run, List<ListedStep> steps) implements NightChange {}

  /** Comes before the step is sent. */
  record PutInputs(RunId run, StepId step, NightStep.StepInputs inputs) implements NightChange {}

  /** How a step has ended, for when none of its jobs has told the catalog. */
  record StepEnding(long step, String state, String detail) {}

  /** Shows that the command is alive, or with an outcome that it has ended. */
  record ReportRun(RunId run, List<StepEnding> endings, String outcome) implements NightChange {}

  /**
   * Puts some units of an object back as they were before the write at a position. The others stay
   * as they are published. Until the branch has written the name, this also sets where it rewrites
   * the timeline.
   *
   * @param revision the timeline's, which COMMIT requires too, or empty if the name is only read
   */
  record Rewind(String name, long position, Set<Long> units, String revision)
      implements BranchChange {}

  /**
   * Has some writes follow those of the branch. It stops at one that cannot be carried as files.
   *
   * @param movesRows false if a later write replaces all rows anyway
   */
  record Carry(String name, List<Long> writes, boolean movesRows) implements BranchChange {}

  /** Asks which tables of the branch lack a layout that somebody has given them since. */
  record FindMisfits() implements BranchChange {}

  /**
   * Gives such a table that layout and no rows. The caller must have saved those, and inserts them.
   */
  record Refit(String name) implements BranchChange {}

  /** Lets the branch read a table in a state that is kept. COMMIT leaves the table alone. */
  record ShowVersion(String name, String state) implements BranchChange {}

  /**
   * Has COMMIT enter the table, as the branch's last step has left it, into the history. A later
   * night can then be mended from there.
   */
  record KeepVersion(String name) implements BranchChange {}

  /** The user's night of this name, and her others that have run one of its files or of these. */
  record FindSeries(String name, List<Long> files) implements NightCall {}

  /** A page in the order of their ids. Only those who may see all jobs get others' nights. */
  record ListNights(long after, boolean ofAllUsers) implements NightCall {}

  /** A page in the order of their ids, which is empty only if there are no more. */
  record ReadSteps(long night, long first, int limit) implements NightCall {}

  record ReadScript(StepId step) implements NightCall {}

  /**
   * The present states of some names, and their writes from a position on.
   *
   * @param knownStates the only ones that are shown of an object which the user may not use
   */
  record ReadTimelines(List<String> names, long since, Set<String> knownStates)
      implements NightCall {}

  /**
   * The timelines of the exports and Iceberg tables that some of the user's nights have written.
   */
  record ReadOutsideWrites(List<Long> nights) implements NightCall {}

  /** Whether the versions are kept that such a {@link Rewind} needs. */
  record CanRewind(String name, long position, Set<Long> units) implements NightCall {}

  /** Likewise for a {@link ShowVersion}. */
  record CanShow(String name, String state) implements NightCall {}

  /** False for a table on which the user has no SELECT. */
  record MayRead(String name) implements NightCall {}

  /**
   * Like {@link CanRewind}, for carrying a write over a mend that has put some units back, and
   * touched some.
   */
  record CanCarry(String name, long write, Set<Long> hidden, Set<Long> touched)
      implements NightCall {}
}
