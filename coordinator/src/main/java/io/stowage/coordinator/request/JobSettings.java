package io.stowage.coordinator.request;

import io.stowage.catalog.job.ReceiptRequest;
import io.stowage.catalog.nightrecord.StepMoment;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.scheduling.JobUrgency;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.type.SqlTimeZone;
import io.stowage.optimizer.OptimizerSettings;
import io.stowage.optimizer.PlannerMode;
import io.stowage.optimizer.transform.TransformationMode;
import io.stowage.sql.statement.SqlStatement;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The user of a job, and the session settings that it runs under.
 *
 * @param resolution what the unqualified names in its text meant when it was sent
 * @param moment the clock and the random seed, if it is a step of a night
 */
public record JobSettings(
    UserIdentity user,
    Optional<String> key,
    PlannerMode planner,
    boolean broadcast,
    boolean secondLayouts,
    TransformationMode transformations,
    IncrementalMode incremental,
    String engine,
    SessionScope scope,
    NameResolution resolution,
    SqlTimeZone timeZone,
    Optional<Duration> timeout,
    JobUrgency urgency,
    Optional<ReceiptRequest> receipt,
    Optional<StepMoment> moment,
    String queryTag) {
  public static final String NATIVE = "native";

  public static JobSettings defaultsFor(UserIdentity user) {
    return new JobSettings(
        user,
        Optional.empty(),
        PlannerMode.AWARE,
        true,
        true,
        TransformationMode.ON,
        IncrementalMode.ON,
        NATIVE,
        SessionScope.NONE,
        NameResolution.PUBLIC,
        SqlTimeZone.UTC,
        Optional.empty(),
        JobUrgency.NORMAL,
        Optional.empty(),
        Optional.empty(),
        "");
  }

  public JobSettings withKey(Optional<String> other) {
    return new JobSettings(
        user,
        other,
        planner,
        broadcast,
        secondLayouts,
        transformations,
        incremental,
        engine,
        scope,
        resolution,
        timeZone,
        timeout,
        urgency,
        receipt,
        moment,
        queryTag);
  }

  public JobSettings at(Optional<StepMoment> other) {
    return new JobSettings(
        user,
        key,
        planner,
        broadcast,
        secondLayouts,
        transformations,
        incremental,
        engine,
        scope,
        resolution,
        timeZone,
        timeout,
        urgency,
        receipt,
        other,
        queryTag);
  }

  public JobSettings within(SessionScope otherScope, NameResolution otherResolution) {
    return new JobSettings(
        user,
        key,
        planner,
        broadcast,
        secondLayouts,
        transformations,
        incremental,
        engine,
        otherScope,
        otherResolution,
        timeZone,
        timeout,
        urgency,
        receipt,
        moment,
        queryTag);
  }

  /** The resolution, with only the names to check that this statement uses. */
  public NameResolution resolutionOf(SqlStatement statement) {
    return resolution.search().names().isEmpty()
        ? NameResolution.PUBLIC
        : resolution.searchingFor(statement.names().collect(Collectors.toSet())::contains);
  }

  /** Whether the system runs the job for itself, at low priority. */
  public boolean isMaintenance() {
    return user.equals(UserIdentity.SYSTEM);
  }

  public OptimizerSettings optimizerSettings() {
    return OptimizerSettings.DEFAULT
        .with(planner)
        .with(transformations)
        .withBroadcast(broadcast)
        .withSecondLayouts(secondLayouts);
  }
}
