package io.stowage.cli.night;

import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.statement.SqlStatement;
import io.stowage.sql.statement.StatementParser;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes one transaction of a file's statements from the creation of a temporary table to its last
 * use. That drops the table at its end, so the next job on the connection does not find it.
 */
final class TemporaryTableSpans {
  private final List<SqlStatement> statements;
  private final Map<String, String> drops = new LinkedHashMap<>();
  private int lastUse = -1;
  private boolean isInFilesTransaction;

  TemporaryTableSpans(List<SqlStatement> statements) {
    this.statements = statements;
  }

  /** What takes the place of a statement. Call it for each in turn. */
  List<SqlStatement> sentFor(int at) {
    SqlStatement statement = statements.get(at);
    List<SqlStatement> sent = new ArrayList<>();
    boolean renamesOne =
        statement instanceof SqlStatement.ChangeSchema(_, SchemaCommand.RenameObject rename)
            && drops.containsKey(rename.name());
    List<String> temporary =
        statement.changes().stream()
            .filter(it -> renamesOne || ObjectNames.isTemporary(it))
            .toList();
    if (!temporary.isEmpty() && drops.isEmpty() && !isInFilesTransaction) {
      sent.add(StatementParser.parseOne("BEGIN"));
    }
    temporary.forEach(name -> note(ObjectNames.localName(name), statement, at));
    boolean isBound =
        statement instanceof SqlStatement.Begin || statement instanceof SqlStatement.Commit;
    isInFilesTransaction = isBound ? statement instanceof SqlStatement.Begin : isInFilesTransaction;
    if (drops.isEmpty() || !isBound) {
      sent.add(statement);
    }
    if (!drops.isEmpty() && at >= lastUse && !isInFilesTransaction) {
      drops.values().forEach(drop -> sent.add(StatementParser.parseOne(drop)));
      sent.add(StatementParser.parseOne("COMMIT"));
      drops.clear();
    }
    return sent;
  }

  /** A column of the same name only makes the transaction longer. */
  private void note(String name, SqlStatement statement, int at) {
    String drop =
        "DROP %s IF EXISTS pg_temp.%s CASCADE"
            .formatted(
                statement instanceof SqlStatement.CreateView ? "VIEW" : "TABLE",
                SqlIdentifiers.quote(name));
    if (StatementEffect.of(statement).creates() || !drops.containsKey(name)) {
      drops.put(name, drop);
      for (int later = Math.max(at, lastUse); later < statements.size(); later++) {
        if (TokenCursor.of(statements.get(later).text())
            .all()
            .anyMatch(token -> token.value().equals(name))) {
          lastUse = later;
        }
      }
    }
  }
}
