package io.stowage.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;

class NodeLogFormatterTest {
  private static String logged(Throwable failure) {
    var record = new LogRecord(Level.SEVERE, "it failed");
    record.setThrown(failure);
    return new NodeLogFormatter().format(record);
  }

  @Test
  void aBugIsLoggedWithItsStackButWithoutTheValuesThatItQuotes() {
    var bug = new NumberFormatException("For input string: 4111-1111");
    assertThat(logged(new StowageException(SqlState.INTERNAL_ERROR, "internal error: " + bug, bug)))
        .contains(
            "SEVERE it failed", "(XX000)", "Caused by: java.lang.NumberFormatException", "\tat ")
        .doesNotContain("4111");
  }

  @Test
  void aFailureOfADiskKeepsItsMessages() {
    var full = new IOException("No space left on device");
    assertThat(logged(new StowageException(SqlState.DISK_FULL, "cannot write 7-0-0", full)))
        .contains("cannot write 7-0-0", "No space left on device");
  }
}
