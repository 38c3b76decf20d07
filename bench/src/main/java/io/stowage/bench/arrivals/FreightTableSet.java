package io.stowage.bench.arrivals;

import io.stowage.bench.freight.FreightWorkload;
import io.stowage.bench.reference.TableChecksum;
import io.stowage.bench.workload.WorkloadJob;
import io.stowage.bench.workload.WorkloadTable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One set of freight tables, in a schema of its own, and the jobs that run on it. A night that has
 * more jobs for the set repeats them under new names.
 *
 * @param size the heading under which its jobs are reported
 * @param share of all the night's jobs
 * @param seed decides its rows and its jobs
 * @param distinctJobs how many different jobs it has
 * @param checksums of their right answers, or none if those are not known yet
 * @param reference what computed the checksums: DuckDB, or one of the cluster's planners
 */
record FreightTableSet(
    String schema,
    String size,
    double share,
    double scale,
    long seed,
    int distinctJobs,
    List<TableChecksum> checksums,
    String reference) {
  static FreightTableSet unanswered(
      String schema, String size, double share, double scale, long seed, int distinctJobs) {
    return new FreightTableSet(schema, size, share, scale, seed, distinctJobs, List.of(), "");
  }

  FreightTableSet answeredBy(String source, List<TableChecksum> answers) {
    return new FreightTableSet(schema, size, share, scale, seed, distinctJobs, answers, source);
  }

  /** Whether it has the same rows and jobs. */
  boolean isTwinOf(FreightTableSet other) {
    return scale == other.scale && seed == other.seed && distinctJobs == other.distinctJobs;
  }

  /** Their names do not have the schema. */
  List<WorkloadTable> tables() {
    return new FreightWorkload(scale, seed).tables();
  }

  /** The job at an index has the {@link #answer} at that index. */
  List<WorkloadJob> jobs(String prefix, int count) {
    FreightWorkload freight = new FreightWorkload(scale, seed);
    return IntStream.range(0, Math.ceilDiv(count, distinctJobs))
        .mapToObj(lap -> freight.jobs(prefix + lap + "_", distinctJobs, seed))
        .flatMap(List::stream)
        .limit(count)
        .toList();
  }

  TableChecksum answer(int index) {
    return checksums.get(index % distinctJobs);
  }

  /** A statement that runs with this set's schema as its search path. */
  String inSchema(String statement) {
    return "SET search_path = %s;\n%s".formatted(schema, statement);
  }

  String qualified(String table) {
    return schema + "." + table;
  }
}
