package io.stowage.cli.night;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.job.UnseenSubpartitions;
import io.stowage.cli.night.NightLedger.Change;
import io.stowage.model.error.SqlState;
import io.stowage.sql.statement.LazilyParsedQuery;
import io.stowage.sql.statement.SqlStatement;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Asks the cluster by EXPLAIN whether a job could read the rows of some writes. It could not if
 * those kept to subpartitions which the filters of all its scans exclude.
 */
final class SubpartitionProbe {
  enum Sight {
    BLIND,
    MAY_SEE,
    /** Only the job itself can show it, as when it needs a table that the night has yet to make. */
    UNKNOWN
  }

  private record Question(int job, UnseenSubpartitions unseen) {}

  /** They share a setting with the job's label. */
  private static final int MOST_CHARS = 2000;

  private final RecordedNight night;
  private final RetryingJobSubmitter cluster;
  private final Map<Question, Sight> answers = new HashMap<>();

  SubpartitionProbe(RecordedNight night, RetryingJobSubmitter cluster) {
    this.night = night;
    this.cluster = cluster;
  }

  /** Those that receipts name for some writes. */
  static UnseenSubpartitions subpartitionsOf(Collection<Change> writes) {
    SetMultimap<String, String> values = HashMultimap.create();
    for (Change write : writes) {
      for (String subpartition : write.effect().touched().orElse(Set.of())) {
        values.put(write.name(), subpartition.substring(JobReceipt.SUBPARTITION.length()));
      }
    }
    return UnseenSubpartitions.of(values);
  }

  Sight sightOf(int job, Collection<Change> writes) {
    if (writes.isEmpty()) {
      return Sight.BLIND;
    }
    UnseenSubpartitions unseen = subpartitionsOf(writes);
    if (unseen.text().length() > MOST_CHARS
        || writes.stream()
            .anyMatch(
                it ->
                    it.effect().touched().isEmpty()
                        || night.footprint(job).takenWhole.contains(it.name()))) {
      return Sight.MAY_SEE;
    }
    return answers.computeIfAbsent(new Question(job, unseen), this::ask);
  }

  private Sight ask(Question question) {
    ScriptJob job = night.job(question.job());
    if (night.footprint(question.job()).reads.stream().anyMatch(night::isViewOfNight)
        || job.statements().stream().anyMatch(SubpartitionProbe::changesMeanings)) {
      return Sight.UNKNOWN;
    }
    Sight sight = Sight.BLIND;
    for (SqlStatement statement : job.statements()) {
      try {
        Optional<String> query = queryOf(statement).filter(_ -> !statement.reads().isEmpty());
        if (query.isPresent()) {
          cluster.explain(job, query.get(), question.unseen());
        }
      } catch (SQLException e) {
        if (SqlState.RERUN_OVERTAKEN.code().equals(e.getSQLState())) {
          return Sight.MAY_SEE;
        }
        sight = Sight.UNKNOWN;
      }
    }
    return sight;
  }

  private static boolean changesMeanings(SqlStatement statement) {
    return statement instanceof SqlStatement.CreateView
        || statement instanceof SqlStatement.SetSetting
        || statement instanceof SqlStatement.ResetSetting;
  }

  /** Without its target, which need not exist yet. */
  private static Optional<String> queryOf(SqlStatement statement) {
    return switch (statement) {
      case SqlStatement.Explain explain when explain.analyze() -> queryOf(explain.statement());
      case SqlStatement.WriteToIceberg iceberg -> queryOf(iceberg.write());
      case SqlStatement.ReplaceSubpartition replace ->
          replace.newRows().flatMap(SubpartitionProbe::queryOf);
      case SqlStatement.CreateTableAs create when !create.isRefresh() -> textOf(create.query());
      case SqlStatement.Insert insert -> textOf(insert.query());
      case SqlStatement.CopyToLocation copy -> textOf(copy.query());
      case SqlStatement.SetLayout _ -> Optional.empty();
      case SqlStatement.Planned planned -> Optional.of(planned.text());
      default -> Optional.empty();
    };
  }

  /** The tokens of a SELECT INTO are not one piece of its text. */
  private static Optional<String> textOf(LazilyParsedQuery query) {
    return Optional.of(
        query.tokens().subList(0, query.tokens().size() - 1).stream()
            .map(token -> token.source().substring(token.start(), token.end()))
            .collect(Collectors.joining(" ")));
  }
}
