package io.stowage.catalog.reply;

import io.stowage.catalog.job.Job;
import io.stowage.model.table.Manifest;
import io.stowage.model.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The catalog's reply to Begin. */
public sealed interface Beginning {
  /**
   * The assumptions hold, and the inputs are pinned until the attempt ends.
   *
   * @param inputs by table name. Holders include workers that do not serve just now.
   * @param target as it is now, if it exists
   * @param topologyVersion a cached topology older than this should be read again
   * @param maxTempBytes the limit of the job's user
   */
  record Begun(
      long attempt,
      Map<String, Manifest> inputs,
      Optional<Table> target,
      long topologyVersion,
      long maxTempBytes)
      implements Beginning {}

  /**
   * Since the plan was made, these tables were changed or dropped, or the user lost the right to
   * read them. No attempt was begun.
   */
  record Stale(List<String> tables) implements Beginning {}

  /** The job has ended, belongs to another coordinator, or already has a later attempt. */
  record Superseded(Job job) implements Beginning {}
}
