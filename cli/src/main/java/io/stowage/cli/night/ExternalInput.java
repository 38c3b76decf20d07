package io.stowage.cli.night;

import io.stowage.sql.lexer.IcebergTableReference;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Files or an Iceberg table that a job reads.
 *
 * @param call what stands for it in a FROM clause
 * @param settings the SETs and RESETs before it in its job's transaction, without their LOCAL
 * @param marks stand for what the night may go on to write of it: the targets of COPYs, or the
 *     Iceberg table itself
 */
record ExternalInput(
    String call,
    Optional<IcebergTableReference> iceberg,
    List<String> settings,
    Set<String> marks) {
  ExternalInput withMarks(Set<String> written) {
    return new ExternalInput(call, iceberg, settings, written);
  }
}
