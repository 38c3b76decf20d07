package io.stowage.coordinator.job;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.job.Submission;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.admission.Room;
import io.stowage.coordinator.copy.Spool;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.system.LargeReads;
import io.stowage.coordinator.work.Preparation;
import io.stowage.coordinator.work.Site;
import io.stowage.coordinator.work.Snapshot;
import io.stowage.coordinator.work.Tally;
import io.stowage.coordinator.work.Work;
import io.stowage.model.access.Principal;
import io.stowage.model.access.UserLimit;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.limit.TempQuota;
import io.stowage.model.table.Manifest;
import io.stowage.optimizer.Settings;
import io.stowage.protocol.engine.Engine;
import io.stowage.sql.statement.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;

/** The services that all jobs of one coordinator share. */
record Office(
    Catalog catalog,
    Standing standing,
    Map<String, Engine> engines,
    Room room,
    LargeReads largeReads,
    Errands errands,
    CopyReports reports,
    Recalls recalls,
    Duration patience) {
  Docket newJobClient(Submission submission) {
    return new Docket(submission, catalog, errands, standing);
  }

  Snapshot snapshot(Statement statement, Principal user, Instant now) {
    return Snapshot.read(statement, user, now, catalog, standing::topology);
  }

  Work prepare(
      Order order,
      Optional<Spool> input,
      Instant now,
      Settings settings,
      Tally tally,
      LargeReads.Reader reader) {
    // A statement that was only skimmed is parsed here.
    var _ = tally.planning(order.statement()::reads);
    Preparation preparation =
        new Preparation(
            tally.offTheClock(catalog),
            snapshot(order.statement(), order.terms().user(), now),
            settings,
            reader);
    return tally.planning(() -> preparation.of(order, input));
  }

  /**
   * The user's quota for temporary files. The admin has no limits, so that needs no catalog read.
   */
  TempQuota tempQuotaOf(Principal user) {
    return user.equals(Principal.ADMIN)
        ? TempQuota.UNLIMITED
        : new TempQuota(
            user.name(),
            catalog
                .call(new Query.ReadUser(user.name()))
                .map(found -> found.limit(UserLimit.MAX_TEMP_BYTES))
                .orElse(0L));
  }

  Engine engine(String engine) {
    Engine chosen = engines.get(engine);
    if (chosen == null) {
      throw new StowageException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "this cluster has no %s engine; SET engine = %s".formatted(engine, Terms.NATIVE));
    }
    return chosen;
  }

  Site site(Engine engine, long attempt, Map<String, Manifest> inputs, Tally tally) {
    return new Site(attempt, inputs, engine, standing::topology, tally);
  }
}
