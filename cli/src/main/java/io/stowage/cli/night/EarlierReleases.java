package io.stowage.cli.night;

import com.google.common.base.Suppliers;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.cli.client.SqlQuoting;
import java.time.Instant;
import java.util.function.Supplier;

/**
 * Finds the nights that cluster versions up to 7 have run. Only the keys of their jobs tell of
 * them, and running one again could append twice.
 */
public final class EarlierReleases {
  private static final String END_OF_KEY = "/[0-9a-f]{32}-[0-9]+";

  private final RetryingJobSubmitter cluster;
  private final Supplier<Boolean> hasAny = Suppliers.memoize(() -> hasJob("true"));

  public EarlierReleases(RetryingJobSubmitter cluster) {
    this.cluster = cluster;
  }

  public boolean haveRun(String night) {
    return hasAny.get()
        && hasJob(
            "starts_with(job_key, %1$s) AND substr(job_key, length(%1$s) + 1) ~ '^%2$s'"
                .formatted(SqlQuoting.literal(night), END_OF_KEY));
  }

  /** Such a job is older than all the nights in the record, which spares most of the history. */
  private boolean hasJob(String condition) {
    String isOld =
        ((NightReply.Nights) cluster.call(new NightCall.ListNights(0, false)))
            .nights().stream()
                .map(Night::startedAt)
                .filter(at -> at > 0)
                .min(Long::compare)
                .map(at -> "submitted_at <= TIMESTAMPTZ '%s'".formatted(Instant.ofEpochMilli(at)))
                .orElse("true");
    return cluster.hasJob("%s AND job_key ~ '%s' AND %s".formatted(isOld, END_OF_KEY, condition));
  }
}
