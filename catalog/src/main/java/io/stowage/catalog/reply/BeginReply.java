package io.stowage.catalog.reply;

import io.stowage.catalog.job.JobRecord;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The catalog's reply to Begin. */
public sealed interface BeginReply {
  /**
   * The assumptions hold, and the inputs are pinned until the attempt ends.
   *
   * @param inputs by table name, each with the second layouts that the assumptions name. Holders
   *     include workers that do not serve just now.
   * @param target as it is now, if it exists
   * @param topologyVersion a cached topology older than this should be read again
   * @param maxTempBytes the limit of the job's user
   * @param unlisted the inputs that come without their files, by name
   */
  record Begun(
      long attempt,
      Map<String, TableManifest> inputs,
      Optional<Table> target,
      long topologyVersion,
      long maxTempBytes,
      Map<String, UnlistedFiles> unlisted)
      implements BeginReply {}

  /**
   * Since the plan was made, these tables were changed or dropped, or the user lost the right to
   * read them. No attempt was begun.
   */
  record Stale(List<String> tables) implements BeginReply {}

  /** The job has ended, belongs to another coordinator, or already has a later attempt. */
  record Superseded(JobRecord job) implements BeginReply {}

  /**
   * The job's transaction may not change its target until a background job has published that,
   * which takes seconds. No attempt was begun.
   */
  record Deferred(long rewritingJob) implements BeginReply {}
}
