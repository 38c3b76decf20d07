package io.stowage.cli.night;

import com.google.common.collect.Streams;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.cli.client.SqlErrorClassifier;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * Asks the cluster as the login, and in each role that a night sets. A login that does not inherit
 * its roles may know of the night's tables only in those.
 */
record NightRoles(RetryingJobSubmitter cluster, List<String> roles) {
  static final String NONE = "none";

  /** Leaves out the roles that the login may not set. Their jobs fail with that error. */
  static NightRoles among(List<String> wanted, RetryingJobSubmitter cluster) {
    return new NightRoles(
        cluster,
        wanted.stream().filter(role -> cluster.askAs(NONE, it -> maySet(it, role))).toList());
  }

  private static boolean maySet(Connection connection, String role) throws SQLException {
    try {
      RetryingJobSubmitter.actAs(connection, role);
      return true;
    } catch (SQLException e) {
      if (SqlErrorClassifier.isWorthRetrying(e)) {
        throw e;
      }
      return false;
    }
  }

  ClusterNames clusterNames() {
    ClusterNames names = cluster.askAs(NONE, ClusterNames::readOn);
    for (String role : roles) {
      names = names.with(cluster.askAs(role, ClusterNames::readOn));
    }
    return names;
  }

  static boolean dependsOnRights(NightCall call) {
    return call instanceof NightCall.ReadTimelines
        || call instanceof NightCall.CanRewind
        || call instanceof NightCall.CanCarry
        || call instanceof NightCall.CanShow
        || call instanceof NightCall.MayRead;
  }

  NightReply ask(NightCall call) {
    NightReply reply = cluster.askAs(NONE, it -> RetryingJobSubmitter.call(it, call));
    for (String role : roles) {
      reply = fullerOf(reply, cluster.askAs(role, it -> RetryingJobSubmitter.call(it, call)));
    }
    return reply;
  }

  private static NightReply fullerOf(NightReply one, NightReply other) {
    if (one instanceof NightReply.Timelines(List<NightReply.NameTimeline> first)
        && other instanceof NightReply.Timelines(List<NightReply.NameTimeline> second)) {
      BinaryOperator<NightReply.NameTimeline> fuller =
          BinaryOperator.maxBy(
              Comparator.comparingInt((NightReply.NameTimeline it) -> it.writes().size())
                  .thenComparing(it -> !it.state().equals(JobReceipt.UNKNOWN)));
      return new NightReply.Timelines(
          Streams.zip(first.stream(), second.stream(), fuller).toList());
    }
    return one.equals(new NightReply.Verdict(true)) ? one : other;
  }
}
