package io.stowage.cli.node;

import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.logging.Formatter;
import java.util.logging.LogRecord;

/**
 * Formats a node's log. An unforeseen exception may quote any value, as {@code
 * NumberFormatException} does, so it is shown by its class and its stack alone.
 */
public final class NodeLogFormatter extends Formatter {
  @Override
  public String format(LogRecord record) {
    var text =
        new StringBuilder(
            "%1$tF %1$tT.%1$tL %2$s %3$s%n"
                .formatted(
                    record.getInstant().atZone(ZoneId.systemDefault()),
                    record.getLevel().getName(),
                    formatMessage(record)));
    if (record.getThrown() != null) {
      String prefix = "";
      Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
      for (Throwable cause = record.getThrown();
          cause != null && seen.add(cause);
          cause = cause.getCause()) {
        text.append(prefix).append(describe(cause)).append('\n');
        for (StackTraceElement frame : cause.getStackTrace()) {
          text.append("\tat ").append(frame).append('\n');
        }
        prefix = "Caused by: ";
      }
    }
    return text.toString();
  }

  private static String describe(Throwable failure) {
    return switch (failure) {
      case StowageException own -> own.getClass().getName() + " " + own.forLog();
      // The parsers of libraries throw subclasses of IOException that quote their input.
      case IOException io when io.getClass().getName().startsWith("java.") -> io.toString();
      case VirtualMachineError error -> error.toString();
      default -> failure.getClass().getName();
    };
  }
}
