package io.stowage.cli.night;

import java.util.Set;

/**
 * The files and Iceberg tables whose changes make a job out of date.
 *
 * @param inputs all of its {@link ExternalInputs}, but for Iceberg tables that the night goes on to
 *     write
 * @param nearExports those of them whose text does not rule out {@code laterExports}
 * @param laterExports what the night goes on to write. Those files are not watched, but the others
 *     of the same input are.
 */
record WatchedInputs(Set<String> inputs, Set<String> nearExports, ExportTargets laterExports) {
  boolean isListed(String input) {
    return nearExports.contains(input);
  }
}
