package io.stowage.acceptance.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the commands of docs/tutorial.md in one shell, in an unpacked release. Each line of a text
 * block must be found in the output of the commands just before it. The README's plans must be the
 * tutorial's.
 */
final class TutorialTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath();
  private static final Pattern STEP =
      Pattern.compile("```sh\n(.*?)```\n(?:```text\n(.*?)```)?", Pattern.DOTALL);
  private static final Pattern PLAN = Pattern.compile("```text\n(.*?)```", Pattern.DOTALL);
  private static final String END_OF_STEP = "=== end of step ===";

  @Test
  void everyCommandWorksAndPrintsWhatTheTutorialSays(@TempDir Path folder) throws IOException {
    Path archive = folder.resolve("stowage.tar");
    ExternalProcessRun.run(ROOT.resolve("scripts/release"), archive).succeeded();
    ExternalProcessRun.run("tar", "-xf", archive, "-C", folder, "--strip-components=1").succeeded();
    assertIsSelfContained(folder);
    ExternalProcessRun.run(folder.resolve("stowage"), "demo", "--scale", "0.01").succeeded();
    List<MatchResult> steps =
        STEP.matcher(Files.readString(folder.resolve("docs/tutorial.md"))).results().toList();
    String script =
        steps.stream()
            .map(step -> step.group(1) + "echo '" + END_OF_STEP + "'\n")
            .collect(Collectors.joining());

    List<String> outputs;
    try {
      outputs =
          Splitter.on(END_OF_STEP)
              .splitToList(
                  ExternalProcessRun.run("bash", "-euc", "cd \"$0\"\n" + script, folder)
                      .succeeded());
    } finally {
      var _ =
          ExternalProcessRun.run(
              folder.resolve("stowage"), "down", "--dir", folder.resolve(".stowage"));
    }

    assertThat(steps).hasSizeGreaterThan(8);
    for (int i = 0; i < steps.size(); i++) {
      requirePrinted(
          Objects.requireNonNullElse(steps.get(i).group(2), ""),
          outputs.get(i),
          steps.get(i).group(1));
    }
    List<String> plans = outputs.stream().filter(output -> output.contains("QUERY PLAN")).toList();
    List<MatchResult> shown =
        PLAN.matcher(Files.readString(folder.resolve("README.md"))).results().toList();
    assertThat(shown).hasSameSizeAs(plans);
    for (int i = 0; i < plans.size(); i++) {
      requirePrinted(shown.get(i).group(1), plans.get(i), "the README's plan");
    }
  }

  private static void requirePrinted(String lines, String output, String what) {
    lines.lines().forEach(line -> assertThat(output).as(what).containsPattern(pattern(line)));
  }

  /** Three dots stand for anything, and a space for any number of them. */
  private static String pattern(String line) {
    return Pattern.quote(line).replace("...", "\\E.*\\Q").replace(" ", "\\E +\\Q");
  }

  private static void assertIsSelfContained(Path release) throws IOException {
    Pattern link = Pattern.compile("]\\(([\\w./-]+)[#)]");
    try (Stream<Path> files = Files.walk(release)) {
      for (Path file : files.toList()) {
        assertThat(file.getFileName().toString()).doesNotStartWith("duckdb");
        if (file.toString().endsWith(".md")) {
          link.matcher(Files.readString(file).replaceAll("`[^`\n]*`", ""))
              .results()
              .forEach(
                  target ->
                      assertThat(file.resolveSibling(target.group(1)))
                          .as("a link in %s", file)
                          .exists());
        }
      }
    }
  }
}
