package io.stowage.cli.night;

import java.util.List;

/**
 * How a run is to order its files, and which jobs that are done it is to repeat.
 *
 * @param forced tables, files or {@code FILE:LINE}s whose jobs run again in any case
 * @param followsChanges whether jobs whose inputs have changed do
 */
public record RerunRequest(FileOrder order, List<String> forced, boolean followsChanges) {}
