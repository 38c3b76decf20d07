package io.stowage.acceptance.architecture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.stowage.acceptance.cluster.ExternalProcessRun;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Checks that each planted bug still applies and compiles. Whether the tests catch it takes too
 * long to check here; {@code scripts/planted-bugs} does that.
 */
final class PlantedBugPatchesTest {
  private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
  private static final String CHANGED_FILE = "+++ b/";
  private static final String ADVICE =
      "%s; make the same bug in the present code, and save `git diff -U1` below the patch's header%n%s";

  static List<Path> patches() throws IOException {
    try (Stream<Path> files = Files.list(ROOT.resolve("scripts/planted"))) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("patches")
  void stillAppliesAndCompiles(Path patch, @TempDir Path copy) throws IOException {
    assumeTrue(
        ExternalProcessRun.run("git", "--version").exit() == 0
            || Boolean.parseBoolean(System.getenv("CI")),
        "install git to run this test");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", copy.resolve("classes").toString()));
    for (String line : Files.readAllLines(patch)) {
      if (line.startsWith(CHANGED_FILE)) {
        String file = line.substring(CHANGED_FILE.length());
        Files.createDirectories(copy.resolve(file).getParent());
        arguments.add(Files.copy(ROOT.resolve(file), copy.resolve(file)).toString());
      }
    }

    ExternalProcessRun applied = ExternalProcessRun.run("git", "-C", copy, "apply", patch);
    assertThat(applied.exit()).as(ADVICE, "it no longer applies", applied.err()).isZero();

    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exit =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exit)
        .as(ADVICE, "it no longer compiles", errors.toString(StandardCharsets.UTF_8))
        .isZero();
  }
}
