package io.stowage.bench.freight;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.util.List;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A placeholder in a SQL template, written <code>${name}</code> or <code>${name(arguments)}</code>.
 */
record SqlTemplatePlaceholder(String name, String arguments) {
  private static final Pattern INNERMOST = Pattern.compile("\\$\\{(\\w+)(?:\\(([^${}]*)\\))?}");

  /**
   * Fills every placeholder, innermost first. The text that is filled in may contain further
   * placeholders.
   */
  static String fill(String template, Function<SqlTemplatePlaceholder, String> filling) {
    Matcher placeholders = INNERMOST.matcher(template);
    if (!placeholders.find()) {
      return template;
    }
    return fill(
        placeholders.replaceAll(
            placeholder -> Matcher.quoteReplacement(filling.apply(of(placeholder)))),
        filling);
  }

  static List<SqlTemplatePlaceholder> in(String template) {
    return INNERMOST.matcher(template).results().map(SqlTemplatePlaceholder::of).toList();
  }

  private static SqlTemplatePlaceholder of(MatchResult placeholder) {
    return new SqlTemplatePlaceholder(
        placeholder.group(1), Strings.nullToEmpty(placeholder.group(2)));
  }

  List<String> list() {
    return Splitter.on(',').trimResults().splitToList(arguments);
  }

  String text(int index) {
    return list().get(index);
  }

  long number(int index) {
    return Long.parseLong(text(index));
  }

  List<String> words(int index) {
    return Splitter.on(' ').splitToList(text(index));
  }

  IllegalArgumentException unknown() {
    return new IllegalArgumentException(
        "a template asks for ${" + name + "}, which is not defined");
  }
}
