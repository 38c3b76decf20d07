package io.stowage.bench.contest;

import io.stowage.bench.night.Night;
import java.util.List;

/**
 * A contestant that is up and has its tables.
 *
 * @param processes those of its processes that are on this machine
 */
public record Entry(Contestant contestant, Night night, List<ProcessHandle> processes) {}
