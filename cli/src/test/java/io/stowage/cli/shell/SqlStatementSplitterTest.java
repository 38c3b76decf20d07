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
}
