package io.stowage.cli.night;

import java.util.List;

/** The files of one command, and what it means by the night's jobs that they do not have. */
public record NightFiles(List<JobFile> all, AbsentJobs absent) {
  /** In the order given. */
  List<ScriptJob> jobs() {
    return all.stream().flatMap(file -> file.jobs().stream()).toList();
  }
}
