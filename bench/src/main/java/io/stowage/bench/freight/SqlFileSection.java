package io.stowage.bench.freight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One named section of a .sql resource. It starts at a line such as {@code -- job journeys}, takes
 * settings from comments such as {@code -- ordered: yes}, and ends with a semicolon.
 */
record SqlFileSection(String name, Map<String, String> settings, String sql) {
  private static final Pattern SECTION =
      Pattern.compile(
          "^-- (?:fact|table|job) (\\w+)\n((?:--[^\n]*\n)*)(.*?);$",
          Pattern.MULTILINE | Pattern.DOTALL);
  private static final Pattern SETTING = Pattern.compile("^-- ([a-z]+): (.*)$", Pattern.MULTILINE);

  static List<SqlFileSection> readAll(String resource) {
    try {
      String text =
          Resources.toString(Resources.getResource(SqlFileSection.class, resource), UTF_8);
      return SECTION.matcher(text.replace("\r", "")).results().map(SqlFileSection::of).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("could not read " + resource, e);
    }
  }

  private static SqlFileSection of(MatchResult section) {
    Map<String, String> settings =
        SETTING
            .matcher(section.group(2))
            .results()
            .collect(Collectors.toMap(line -> line.group(1), line -> line.group(2)));
    return new SqlFileSection(section.group(1), settings, section.group(3));
  }

  String layout() {
    return settings.getOrDefault("layout", "");
  }

  boolean ordered() {
    return "yes".equals(settings.get("ordered"));
  }
}
