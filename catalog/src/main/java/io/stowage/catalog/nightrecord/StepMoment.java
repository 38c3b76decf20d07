package io.stowage.catalog.nightrecord;

import com.google.common.base.Splitter;
import io.stowage.catalog.job.JobSubmission;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * What a step gets from the clock and from chance. Its record keeps both, so that a replay gets
 * them again. Only coordinators make one, since a view may hide rows by the time.
 *
 * @param micros what {@code now()} gives, since 1970
 * @param write the number of a statement among the step's writes, each of which draws other values
 */
public record StepMoment(long micros, long seed, int write) {
  /** The setting of a job that has its moment. */
  public static final String SETTING = "moment";

  /** The setting of a session that names a step, as {@code NIGHT/STEP}, whose clock it gets. */
  public static final String REPEAT_SETTING = "job_repeats";

  public static Optional<StepMoment> of(JobSubmission job) {
    return Optional.ofNullable(job.settings().get(SETTING))
        .map(Splitter.on('/')::splitToList)
        .map(StepMoment::of);
  }

  private static StepMoment of(List<String> parts) {
    return new StepMoment(
        Long.parseLong(parts.get(0)), Long.parseLong(parts.get(1)), Integer.parseInt(parts.get(2)));
  }

  public Instant clock() {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public StepMoment ofNextWrite() {
    return new StepMoment(micros, seed, write + 1);
  }

  @Override
  public String toString() {
    return micros + "/" + seed + "/" + write;
  }
}
