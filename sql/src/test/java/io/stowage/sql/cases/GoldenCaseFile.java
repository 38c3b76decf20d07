package io.stowage.sql.cases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;

/**
 * Cases in a text file, separated by blank lines: SQL, then a line {@code ----}, then what is
 * expected. Lines that start with {@code #} are comments. With {@code -Drewrite}, the file in the
 * source tree gets the actual results instead.
 */
public final class GoldenCaseFile {
  private static final String DIVIDER = "\n----\n";
  private static final Path SOURCES = Path.of("src/test/resources");

  private GoldenCaseFile() {}

  /** A file in the package of a class. */
  public static String resource(Class<?> beside, String name) {
    try (InputStream in = Objects.requireNonNull(beside.getResourceAsStream(name), name)) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A test for each case of a file in the package of a class. */
  public static Stream<DynamicTest> tests(
      Class<?> beside, String name, UnaryOperator<String> actual) throws IOException {
    List<String> cases = List.of(resource(beside, name).strip().split("\n\n", -1));
    UnaryOperator<String> redo =
        text -> {
          String question = text.split(DIVIDER, -1)[0];
          return question
              + DIVIDER
              + actual.apply(question.replaceAll("(?m)^#.*\n", "")).stripTrailing();
        };
    if (System.getProperty("rewrite") != null) {
      Files.writeString(
          SOURCES.resolve(beside.getPackageName().replace('.', '/')).resolve(name),
          cases.stream().map(redo).collect(Collectors.joining("\n\n", "", "\n")));
      return Stream.empty();
    }
    return cases.stream()
        .map(
            text ->
                DynamicTest.dynamicTest(
                    text.lines().findFirst().orElseThrow(),
                    () -> assertThat(redo.apply(text)).isEqualTo(text)));
  }
}
