package io.stowage.cli.night;

import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.NightHistory.EarlierJob;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.WriteExtent;
import io.stowage.sql.pgcatalog.PgCatalogDatabase;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * For a done job that has stored what system tables or the catalogs say. No receipt tells which
 * objects it looked at, so it depends on every write before it, and may see any write after it.
 *
 * @param runs tells the jobs that this run sends
 */
record CatalogReaderRule(RecordedNight night, int job, IntPredicate runs) {
  /** They tell of the cluster or its past, which no mending makes untrue. */
  private static final Set<String> NOT_OF_OBJECTS =
      Set.of(
          "system.backups",
          "system.job_receipts",
          "system.jobs",
          "system.load_history",
          "system.locations",
          "system.nodes",
          "system.plans",
          "system.pool_users",
          "system.pools",
          "system.repairs",
          "system.stages",
          "system.users",
          "system.worker_load");

  /** A bare {@code pg_class} may have been given a schema of the search path. */
  static boolean mayBeSystemTable(String name) {
    return ObjectNames.isProvidedBySystem(name)
        || PgCatalogDatabase.hasRelation(ObjectNames.localName(name));
  }

  /** Why it is out of date, or will be. */
  Optional<String> reasonToRepeat() {
    if (!applies()) {
      return Optional.empty();
    }
    return IntStream.range(0, job)
        .filter(it -> night.job(it).isWrite() && !night.job(it).writesOutside())
        .filter(it -> runs.test(it) || doneAs(it) > doneAs(job))
        .mapToObj(it -> "it reads system tables, which tell of " + night.job(it).title())
        .findFirst();
  }

  /** An object that it would not find as in a first run, because of a later job. */
  Optional<String> changedLater() {
    if (!applies()) {
      return Optional.empty();
    }
    return IntStream.range(job + 1, night.size())
        .filter(night::isDone)
        .boxed()
        .flatMap(later -> night.footprint(later).writes.keySet().stream())
        .filter(name -> !JobReceipt.isExport(name) && !name.startsWith(JobReceipt.OUTSIDE))
        .filter(name -> !night.footprint(job).writes.containsKey(name))
        .filter(
            name ->
                night
                    .makerOf(job, name, it -> it.has(WriteExtent.OBJECT))
                    .filter(runs::test)
                    .isEmpty())
        .findFirst();
  }

  private boolean applies() {
    return night.isDone(job)
        && night.job(job).isWrite()
        && night.footprint(job).reads.stream()
            .filter(name -> !NOT_OF_OBJECTS.contains(name))
            .anyMatch(CatalogReaderRule::mayBeSystemTable);
  }

  private long doneAs(int any) {
    return night.lastDone(any).map(EarlierJob::id).orElse(0L);
  }
}
