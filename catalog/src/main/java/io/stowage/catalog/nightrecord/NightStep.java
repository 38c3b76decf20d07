package io.stowage.catalog.nightrecord;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * One job of a night. It stays in the record when it leaves the night's files.
 *
 * @param inputs those for which it is about to be sent
 * @param result that of its last success
 */
public record NightStep(
    long id, StepPlan plan, StepProgress progress, StepInputs inputs, Optional<StepResult> result) {
  public static final String WAITING = "waiting";
  public static final String RUNNING = "running";
  public static final String DONE = "done";
  public static final String FAILED = "failed";
  public static final String UNKNOWN = "unknown";

  /** It has been corrected or removed, and not just left out of a command. */
  public static final String WITHDRAWN = "withdrawn";

  /**
   * What the files say.
   *
   * @param digest of its words and of the settings that give them their meaning
   * @param after the steps that it waits for
   * @param names all that it may read or write
   * @param queried those of them whose rows it may use
   * @param firstRun the first that listed it, as {@code lastRun} is the last
   * @param expectedMs zero unless it, or its like in an earlier night, has run
   * @param source empty if cluster version 8 has listed it
   */
  public record StepPlan(
      String file,
      String digest,
      String title,
      int position,
      List<Long> after,
      List<String> names,
      List<String> queried,
      long firstRun,
      long lastRun,
      long expectedMs,
      Optional<StepSource> source) {}

  /**
   * For what a step has run.
   *
   * @param parameters a hash of the value of each that its file has
   * @param isUnknown if cluster version 8 has run it, perhaps for other parameters
   */
  public record StepSource(Map<String, Long> parameters, boolean isUnknown) {
    public static final StepSource UNKNOWN = new StepSource(Map.of(), true);

    public StepSource {
      parameters = Collections.unmodifiableMap(new TreeMap<>(parameters));
    }
  }

  /** {@code inDoubt} while an output outside the cluster may exist, and nobody has seen it. */
  public record StepProgress(
      String state, String detail, long job, long startedAt, long endedAt, boolean inDoubt) {
    public static final StepProgress NONE = new StepProgress(WAITING, "", 0, 0, 0, false);

    public StepProgress in(String newState, String newDetail) {
      return new StepProgress(newState, newDetail, job, startedAt, endedAt, inDoubt);
    }

    public StepProgress at(long end, boolean doubt) {
      return new StepProgress(state, detail, job, startedAt, end, doubt);
    }

    /** Zero until it has ended. */
    public long millis() {
      return startedAt == 0 ? 0 : Math.max(0, endedAt - startedAt);
    }
  }

  /**
   * What a sending gets besides the cluster's tables.
   *
   * @param listing the external files and their versions, in a form that is the command's affair
   * @param hiddenFiles the URLs of the night's exports that its folders and globs pass over
   * @param asIs the names that the user has let it use as they are
   * @param moment empty until a job has been admitted, and in what cluster version 8 has recorded
   */
  public record StepInputs(
      ByteString listing,
      List<String> hiddenFiles,
      List<String> asIs,
      Optional<StepMoment> moment) {
    public static final StepInputs NONE =
        new StepInputs(ByteString.EMPTY, List.of(), List.of(), Optional.empty());

    public StepInputs at(Optional<StepMoment> other) {
      return new StepInputs(listing, hiddenFiles, asIs, other);
    }
  }

  /**
   * What a success has used.
   *
   * @param doneAt its place in the catalog's sequence
   * @param reads the state of each name, as in a receipt
   * @param missing those of its names that no object had
   * @param writes the names in whose timelines it has a write
   */
  public record StepResult(
      long firstDoneAt,
      long doneAt,
      Map<String, String> reads,
      List<String> missing,
      List<String> writes,
      StepInputs inputs) {
    public StepResult {
      reads = Collections.unmodifiableMap(new TreeMap<>(reads));
    }
  }

  /** As another user may see it. */
  public NightStep withoutInputs() {
    return new NightStep(
        id,
        plan,
        progress,
        StepInputs.NONE,
        result.map(
            it ->
                new StepResult(
                    it.firstDoneAt, it.doneAt, it.reads, it.missing, it.writes, StepInputs.NONE)));
  }

  public NightStep with(StepInputs other) {
    return new NightStep(id, plan, progress, other, result);
  }

  public NightStep with(StepProgress other) {
    return new NightStep(id, plan, other, inputs, result);
  }
}
