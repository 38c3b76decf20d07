package io.stowage.bench.workload;

import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Runs the generators of streamed tables once and on all cores, into files. Generating is slower
 * than loading, and a benchmark loads the same rows into several systems.
 */
public final class GeneratedCsvFiles {
  /** A part of a table that has been written to a file. */
  public record CsvFile(Path path) implements WorkloadTable.Part {
    @Override
    public void writeCsv(Writer out) throws IOException {
      try (Reader in = Files.newBufferedReader(path)) {
        in.transferTo(out);
      }
    }
  }

  private GeneratedCsvFiles() {}

  /** The same tables, whose parts are now read from files in {@code folder}. */
  public static List<WorkloadTable> of(List<WorkloadTable> tables, Path folder) {
    Map<WorkloadTable.Part, WorkloadTable.Part> files =
        tables.stream()
            .filter(WorkloadTable.Streamed.class::isInstance)
            .flatMap(table -> ((WorkloadTable.Streamed) table).parts().stream())
            .toList()
            .parallelStream()
            .collect(Collectors.toMap(part -> part, part -> fileOf(part, folder)));
    return tables.stream()
        .map(
            table ->
                table instanceof WorkloadTable.Streamed streamed
                    ? streamed.withParts(streamed.parts().stream().map(files::get).toList())
                    : table)
        .toList();
  }

  /** Writes the part to a new file in {@code folder}, unless it is a file already. */
  public static CsvFile fileOf(WorkloadTable.Part part, Path folder) {
    if (part instanceof CsvFile file) {
      return file;
    }
    try {
      Path path = Files.createTempFile(folder, "part", ".csv");
      try (Writer out = Files.newBufferedWriter(path)) {
        part.writeCsv(out);
      }
      return new CsvFile(path);
    } catch (IOException e) {
      throw new UncheckedIOException("could not write a table's rows into " + folder, e);
    }
  }
}
