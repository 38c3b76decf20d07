package io.stowage.cli.shell;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ScriptTest {
  @Test
  void onlyASemicolonOutsideQuotesAndCommentsEndsAStatement() {
    assertThat(List.of("", "SELECT 1;", "SELECT ';'; -- done")).allMatch(Script::isComplete);
    assertThat(List.of("SELECT 1", "SELECT 'a;", "SELECT 1 -- ;", "SELECT 1; SELECT", "/* ;"))
        .noneMatch(Script::isComplete);
    assertThat(Script.statements("SELECT ';';; SELECT 2")).hasSize(2);
  }
}
