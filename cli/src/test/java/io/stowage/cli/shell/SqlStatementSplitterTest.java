package io.stowage.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SqlStatementSplitterTest {
  @Test
  void onlyASemicolonOutsideQuotesAndCommentsEndsAStatement() {
    assertThat(List.of("", "SELECT 1;", "SELECT ';'; -- done"))
        .allMatch(SqlStatementSplitter::isComplete);
    assertThat(List.of("SELECT 1", "SELECT 'a;", "SELECT 1 -- ;", "SELECT 1; SELECT", "/* ;"))
        .noneMatch(SqlStatementSplitter::isComplete);
    assertThat(SqlStatementSplitter.statements("SELECT ';';; SELECT 2")).hasSize(2);
  }

  @Test
  void theBodyOfAnAtomicFunctionIsNotCut() {
    String start = "CREATE FUNCTION f() RETURNS int BEGIN ATOMIC SELECT 1;";
    assertThat(SqlStatementSplitter.statements(start + " END; SELECT f()")).hasSize(2);
    assertThat(SqlStatementSplitter.isComplete(start)).isFalse();
    assertThat(SqlStatementSplitter.isComplete(start + " END;")).isTrue();
  }
}
