package io.stowage.cli.night;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * A file that the command names. It need not have a job.
 *
 * @param path as the user named it, made absolute, so a link that is pointed elsewhere keeps it
 * @param realPath the same without links
 * @param parameters those that its text has
 */
public record JobFile(
    String path, String realPath, Map<String, String> parameters, List<ScriptJob> jobs) {
  /** Fills the parameters in, and throws if the text has a mistake. */
  public static JobFile of(Path file, String text, Map<String, String> values) {
    String name = file.toString();
    String path = file.toAbsolutePath().normalize().toString();
    return new JobFile(
        path,
        realPathOf(file).toString(),
        ScriptParameters.usedBy(text, values),
        JobFileParser.parse(name, path, ScriptParameters.fill(name, text, values)));
  }

  /** A pipe has no real path, and a missing file is reported when it is read. */
  public static Path realPathOf(Path file) {
    try {
      return file.toRealPath();
    } catch (IOException _) {
      return file.toAbsolutePath().normalize();
    }
  }

  /** Either of them makes it the file of a recorded step. */
  List<String> paths() {
    return path.equals(realPath) ? List.of(path) : List.of(path, realPath);
  }
}
