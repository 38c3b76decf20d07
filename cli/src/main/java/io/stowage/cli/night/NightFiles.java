package io.stowage.cli.night;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** The files of one command, and what it means by the night's jobs that they do not have. */
public record NightFiles(List<JobFile> all, AbsentJobs absent) {
  /** The same files, with what takes the place of each job. */
  NightFiles replacing(Function<ScriptJob, Stream<ScriptJob>> change) {
    return new NightFiles(
        all.stream()
            .map(
                it ->
                    new JobFile(
                        it.path(),
                        it.realPath(),
                        it.parameters(),
                        it.jobs().stream().flatMap(change).toList()))
            .toList(),
        absent);
  }

  /** In the order given. */
  List<ScriptJob> jobs() {
    return all.stream().flatMap(file -> file.jobs().stream()).toList();
  }
}
