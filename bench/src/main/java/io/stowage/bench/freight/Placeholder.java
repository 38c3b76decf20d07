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
record Placeholder(String name, String arguments) {
  private static final Pattern INNERMOST = Pattern.compile("\\$\\{(\\w+)(?:\\(([^${}]*)\\))?}");

  /**
   * Fills every placeholder, innermost first. The text that is filled in may contain further
   * placeholders.
   */
  static String fill(String template, Function<Placeholder, String> filling) {
    Matcher gaps = INNERMOST.matcher(template);
    if (!gaps.find()) {
      return template;
    }
    return fill(gaps.replaceAll(gap -> Matcher.quoteReplacement(filling.apply(of(gap)))), filling);
  }

  static List<Placeholder> in(String template) {
    return INNERMOST.matcher(template).results().map(Placeholder::of).toList();
  }

  private static Placeholder of(MatchResult gap) {
    return new Placeholder(gap.group(1), Strings.nullToEmpty(gap.group(2)));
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
