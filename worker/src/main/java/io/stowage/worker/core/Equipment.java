package io.stowage.worker.core;

import io.stowage.model.table.WorkerId;
import java.nio.file.Path;

/**
 * What a worker is given.
 *
 * @param folder for all its data, and nobody else's
 * @param memory the bytes that its operators and held rows may use
 */
public record Equipment(WorkerId id, Path folder, int cores, long memory) {}
