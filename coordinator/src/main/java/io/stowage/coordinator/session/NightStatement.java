package io.stowage.coordinator.session;

import com.google.common.base.Splitter;
import io.stowage.catalog.codec.NightCallCodec;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.coordinator.reply.ResultRowStream;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.StatementExecutor;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.sql.bind.StatementDescription;
import io.stowage.sql.statement.SqlStatement;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;

/**
 * Passes a call of {@code stowage run} to the catalog. The reply is a text, in rows of a bounded
 * size.
 */
record NightStatement(StatementExecutor executor, TransactionBlock transaction) {
  private static final List<Field> FIELDS = List.of(new Field("reply", DataType.TEXT));
  static final StatementDescription DESCRIPTION = StatementDescription.ofResult(FIELDS);
  private static final int ROW_CHARS = 1 << 16;

  StatementReply run(SqlStatement.CallNight statement) {
    NightCall call = NightCallCodec.callIn(statement.call());
    if (call instanceof NightCall.BranchChange) {
      transaction.openBranch();
    }
    JobSettings settings = transaction.settingsInScope();
    if (call instanceof NightCall.BeginRun(String name, String token, Night.RunTerms terms)) {
      OptionalLong deadline =
          settings.urgency().deadline().stream().mapToLong(Instant::toEpochMilli).findAny();
      call =
          new NightCall.BeginRun(
              name,
              token,
              new Night.RunTerms(
                  terms.files(),
                  terms.concurrency(),
                  settings.urgency().priority().setting(),
                  deadline));
    }
    String reply = NightCallCodec.encode(executor.callNight(settings, call));
    return new StatementReply.Rows(
        ResultRowStream.of(
            FIELDS,
            Splitter.fixedLength(ROW_CHARS)
                .splitToStream(reply)
                .map(part -> List.<Value>of(new Value.Text(part)))
                .toList()));
  }
}
