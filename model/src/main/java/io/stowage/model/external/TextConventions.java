package io.stowage.model.external;

import io.stowage.model.type.SqlTimeZone;
import java.util.Map;

/**
 * What planning has decided about the values of text files.
 *
 * @param byColumn for CSV, by the stored name of a column of numbers or dates
 * @param delimiters those of the files that decided. A file with another may have another decimal
 *     mark too.
 * @param timeZone the name of the session's zone, in which a time without an offset is read
 */
public record TextConventions(
    Map<String, ValueConvention> byColumn, String delimiters, String timeZone) {
  public static final TextConventions NONE =
      new TextConventions(Map.of(), "", SqlTimeZone.UTC.name());

  public TextConventions {
    byColumn = Map.copyOf(byColumn);
  }

  public ValueConvention of(String column) {
    return byColumn.getOrDefault(column, ValueConvention.UNDECIDED);
  }

  public SqlTimeZone zone() {
    return SqlTimeZone.ofSetting(timeZone);
  }
}
