package io.stowage.cli.night;

import com.google.common.collect.Maps;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Fills the {@code ${NAME}} placeholders of a script. */
public final class ScriptParameters {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  private ScriptParameters() {}

  /** The values that a text has a placeholder for. */
  public static Map<String, String> usedBy(String text, Map<String, String> values) {
    return Map.copyOf(Maps.filterKeys(values, name -> text.contains("${" + name + "}")));
  }

  /**
   * Values are inserted as they are, also within quotes and comments, and are not searched for
   * placeholders themselves. A placeholder without a value is an error.
   */
  public static String fill(String file, String text, Map<String, String> values) {
    return PLACEHOLDER
        .matcher(text)
        .replaceAll(
            placeholder -> {
              String value = values.get(placeholder.group(1));
              if (value == null) {
                throw new StowageException(
                    SqlState.UNDEFINED_PARAMETER,
                    "%s uses %s; give its value with --param %s=VALUE"
                        .formatted(file, placeholder.group(), placeholder.group(1)));
              }
              return Matcher.quoteReplacement(value);
            });
  }
}
