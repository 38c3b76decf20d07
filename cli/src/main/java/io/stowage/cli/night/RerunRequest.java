package io.stowage.cli.night;

import java.util.List;

/**
 * Which jobs that are done a run is to repeat.
 *
 * @param forced tables, files or {@code FILE:LINE}s whose jobs run again in any case
 * @param followsChanges whether jobs whose inputs have changed do
 */
public record RerunRequest(List<String> forced, boolean followsChanges) {}
