package io.stowage.cli.night;

import io.stowage.model.external.ExternalUrls;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.stream.Stream;

/** Where some jobs' COPYs write, with and without the links that this machine has in those URLs. */
record ExportTargets(List<String> urls) {
  static ExportTargets of(Stream<ScriptJob> jobs) {
    return new ExportTargets(
        jobs.flatMap(job -> job.statements().stream())
            .map(StatementEffect::withoutExplain)
            .filter(SqlStatement.CopyToLocation.class::isInstance)
            .map(copy -> ((SqlStatement.CopyToLocation) copy).url())
            .flatMap(url -> ExternalFileOrder.spellingsOf(url).stream())
            .toList());
  }

  /** Whether one of them is this file, or a folder above it. */
  boolean includeAny(List<String> spellings) {
    return spellings.stream()
        .anyMatch(file -> urls.stream().anyMatch(it -> ExternalUrls.isUnder(file, it)));
  }
}
