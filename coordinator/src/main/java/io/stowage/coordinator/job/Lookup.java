package io.stowage.coordinator.job;

import com.google.common.base.Suppliers;
import io.stowage.catalog.request.Query;
import io.stowage.coordinator.order.Cancellation;
import io.stowage.coordinator.order.Order;
import io.stowage.coordinator.order.Terms;
import io.stowage.coordinator.system.LargeReads;
import io.stowage.coordinator.work.Site;
import io.stowage.coordinator.work.Tally;
import io.stowage.coordinator.work.Work;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Assumption;
import io.stowage.model.table.Manifest;
import io.stowage.optimizer.Settings;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Runs a query that reads system tables. Such a query is not a job: it bypasses the job queue and
 * writes nothing to the catalog's log. Ordinary tables in it are verified but not pinned, so the
 * query starts again if one of them is replaced meanwhile.
 */
record Lookup(Office office, Order order, Cancellation cancellation, Instant now, Tally tally) {
  Step.Last run() {
    try {
      return new Retries(order, office.patience(), tally, cancellation).run(this::attempt);
    } catch (Silence e) {
      throw e;
    } catch (StowageException e) {
      throw Life.definite(e);
    }
  }

  private Step attempt(Settings settings) {
    try (LargeReads.Reader reader = office.largeReads().newReader()) {
      return attempt(settings, reader);
    }
  }

  private Step attempt(Settings settings, LargeReads.Reader reader) {
    Work work =
        cancellation.polled(
            () -> office.prepare(order, Optional.empty(), now, settings, tally, reader));
    Map<String, Manifest> inputs = new HashMap<>();
    for (Assumption assumption : work.intent().assumptions()) {
      Optional<Manifest> input =
          office
              .catalog()
              .call(new Query.ReadManifest(assumption.table()))
              .filter(found -> assumption.holdsFor(found.table()));
      if (input.isEmpty()) {
        return new Step.Stale(List.of(assumption.table()));
      }
      inputs.put(assumption.table(), input.get());
    }
    Site site =
        office.site(
            QuotaExecution.engine(
                office.engine(Terms.NATIVE),
                Suppliers.memoize(() -> office.tempQuotaOf(order.terms().user()))),
            Site.unlistedAttempt(),
            inputs,
            tally);
    try {
      return new Step.Delivering(
          new Delivery(
              order.statement(),
              cancellation.during(() -> work.body().run(site)).answer(),
              site,
              cancellation,
              _ -> {}));
    } catch (RuntimeException e) {
      site.close();
      throw e;
    }
  }
}
