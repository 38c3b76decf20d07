package io.stowage.coordinator.request;

import io.stowage.catalog.job.KeyHolder;
import io.stowage.coordinator.reply.CommandTag;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.pgtype.PgType;
import io.stowage.sql.pgtype.ResultColumn;
import io.stowage.sql.statement.SqlStatement;
import java.util.List;
import java.util.Optional;

/** The replies to a statement whose job has succeeded without this sending. */
public final class RepeatedReply {
  private RepeatedReply() {}

  /** Whether the statement returns rows and changes nothing. */
  public static boolean isQuery(SqlStatement statement) {
    return statement.writes().isEmpty()
        && !statement.writesOutside()
        && !(statement instanceof SqlStatement.ChangeSchema)
        && !(statement instanceof SqlStatement.Administer);
  }

  /**
   * That of a key's job, or of a write of its transaction. Earlier releases kept none for those.
   */
  public static long rowCountOf(KeyHolder first, int write) {
    List<Long> counts = first.replies().rowCounts();
    return write < counts.size()
        ? counts.get(write)
        : write == 0 ? first.job().metrics().outputRows() : 0;
  }

  /** What the first sending was told of a statement, if all that is needed of that was kept. */
  public static Optional<StatementDescription> describe(
      SqlStatement statement, boolean needsTypes, KeyHolder first) {
    Optional<List<PgType>> types =
        needsTypes ? KeyContext.describedTypesOf(first, statement) : Optional.of(List.of());
    String text = JobSubmissionCodec.digestOf(statement.text());
    Optional<List<ResultColumn>> columns =
        first.replies().results().stream()
            .filter(
                result ->
                    statement instanceof SqlStatement.Select && result.statement().equals(text))
            .map(result -> ResultColumn.of(result.fields()))
            .findFirst();
    return types
        .filter(_ -> columns.isPresent() || !(statement instanceof SqlStatement.Select))
        .map(known -> new StatementDescription(known, columns));
  }

  /** A query gets an error, since an empty result would be a wrong answer. */
  public static StatementReply of(SqlStatement statement, long job, long rows) {
    if (statement instanceof SqlStatement.Explain) {
      return new StatementReply.Rows(
          ResultRowStream.of(
              List.of(new Field("QUERY PLAN", DataType.TEXT)),
              List.of(
                  List.of(
                      new Value.Text("Job %d is done. Its plan was not kept.".formatted(job))))));
    }
    if (isQuery(statement)) {
      throw new RowsNotKeptException(job);
    }
    return new StatementReply.Done(CommandTag.of(statement, rows));
  }
}
