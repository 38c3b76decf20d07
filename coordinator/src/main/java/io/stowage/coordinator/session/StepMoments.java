package io.stowage.coordinator.session;

import com.google.common.base.Splitter;
import io.stowage.catalog.client.NightReader;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import io.stowage.catalog.nightrecord.StepLabel;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.sql.statement.SqlStatement;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Gives the statements of a night's step their {@link StepMoment}. A step that runs again gets the
 * one in its record, and a correction gets the clock of the step that it corrects.
 */
final class StepMoments {
  private static final SecureRandom SEEDS = new SecureRandom();

  private record Sending(StepLabel label, StepMoment moment) {}

  private final SessionBinder binder;
  private Optional<Sending> last = Optional.empty();

  StepMoments(SessionBinder binder) {
    this.binder = binder;
  }

  /** Call it once for each statement. It is empty outside nights. */
  Optional<StepMoment> next(SqlStatement statement) {
    JobSettings job = binder.settings().forJob(binder.user());
    last =
        job.receipt()
            .flatMap(StepLabel::of)
            .map(
                label ->
                    last.filter(it -> it.label.equals(label))
                        .orElseGet(() -> new Sending(label, first(label.step(), job))));
    if (!statement.changes().isEmpty() || statement.writesOutside()) {
      last = last.map(it -> new Sending(it.label, it.moment.ofNextWrite()));
    }
    return last.map(Sending::moment);
  }

  /** Whether the clock is that of an earlier run. */
  boolean isRepeat() {
    return !binder.settings().get(SettingDefinition.JOB_REPEATS).isEmpty();
  }

  private StepMoment first(StepId step, JobSettings job) {
    Instant now = binder.settings().transactionStart().orElseGet(Instant::now);
    var fresh = new StepMoment(ChronoUnit.MICROS.between(Instant.EPOCH, now), SEEDS.nextLong(), 0);
    if (!isRepeat()) {
      return fresh;
    }
    List<String> parts =
        Splitter.on('/').splitToList(binder.settings().get(SettingDefinition.JOB_REPEATS));
    var repeated = new StepId(Long.parseLong(parts.getFirst()), Long.parseLong(parts.getLast()));
    return new NightReader(call -> binder.executor().callNight(job, call))
        .step(repeated)
        .flatMap(it -> recordedMomentOf(it, fresh.seed()))
        .map(it -> new StepMoment(it.micros(), repeated.equals(step) ? it.seed() : fresh.seed(), 0))
        .orElse(fresh);
  }

  /** Of a step without a moment, the record still tells when its last job began. */
  private static Optional<StepMoment> recordedMomentOf(NightStep step, long freshSeed) {
    long startedAt = TimeUnit.MILLISECONDS.toMicros(step.progress().startedAt());
    return step.result()
        .map(result -> result.inputs().moment().orElse(new StepMoment(startedAt, freshSeed, 0)))
        .filter(moment -> moment.micros() != 0);
  }
}
