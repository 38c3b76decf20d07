package io.stowage.worker.core;

import io.stowage.model.table.WorkerId;
import java.nio.file.Path;

/**
 * A worker's identity and the resources that it may use.
 *
 * @param folder holds all of the worker's data, and nothing else
 * @param memory the bytes that its operators and materialized task outputs may use
 */
public record WorkerResourceSpec(WorkerId id, Path folder, int cores, long memory) {}
