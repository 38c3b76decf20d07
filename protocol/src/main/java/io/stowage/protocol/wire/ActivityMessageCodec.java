package io.stowage.protocol.wire;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.WorkerActivity;
import io.stowage.protocol.link.CoordinatorActivityApi.JobActivity;
import io.stowage.protocol.link.CoordinatorActivityApi.RepairActivity;
import java.util.List;
import java.util.Optional;

/** What workers and coordinators are doing, to and from messages. */
public final class ActivityMessageCodec {
  private ActivityMessageCodec() {}

  public static MembershipProto.WorkerActivity encode(WorkerActivity activity) {
    var message =
        MembershipProto.WorkerActivity.newBuilder()
            .setBusyCores(activity.busyCores())
            .setSentBytes(activity.sentBytes())
            .setSpareDiskBytes(activity.spareDiskBytes())
            .setDiskCapacity(activity.diskCapacity())
            .setDiskError(activity.diskError().orElse(""))
            .setProcess(activity.process());
    for (WorkerActivity.StageProgress stage : activity.stages()) {
      message
          .addStagesBuilder()
          .setAttempt(stage.attempt())
          .setStage(stage.stage())
          .setComputedTasks(stage.computedTasks())
          .setScannedRows(stage.scannedRows())
          .setStalled(stage.stalled())
          .setDiskWaitMillis(stage.diskWaitMillis())
          .setFetchingTasks(stage.fetchingTasks())
          .addAllAwaitedSenders(stage.awaitedSenders().stream().map(WorkerId::name).toList());
    }
    return message.build();
  }

  public static WorkerActivity decode(MembershipProto.WorkerActivity message) {
    return new WorkerActivity(
        message.getBusyCores(),
        message.getSentBytes(),
        message.getStagesList().stream()
            .map(
                it ->
                    new WorkerActivity.StageProgress(
                        it.getAttempt(),
                        it.getStage(),
                        it.getComputedTasks(),
                        it.getScannedRows(),
                        it.getStalled(),
                        it.getDiskWaitMillis(),
                        it.getFetchingTasks(),
                        it.getAwaitedSendersList().stream().map(WorkerId::new).toList()))
            .toList(),
        message.getProcess(),
        message.getSpareDiskBytes(),
        message.getDiskCapacity(),
        Optional.of(message.getDiskError()).filter(error -> !error.isEmpty()));
  }

  public static ActivityProto.JobActivities encodeJobs(List<JobActivity> jobs) {
    var message = ActivityProto.JobActivities.newBuilder();
    for (JobActivity job : jobs) {
      message
          .addJobsBuilder()
          .setJob(job.job())
          .setWaitingFor(job.waitingFor().orElse(""))
          .setPercentDone(job.percentDone())
          .setQueuedMs(job.queuedMs())
          .setPlanningMs(job.planningMs())
          .setRunningMs(job.runningMs())
          .setCounters(TaskOutcomeCodec.encode(job.counters()))
          .setNaiveBytes(job.naiveBytes())
          .setRetries(job.retries());
    }
    return message.build();
  }

  public static List<JobActivity> decode(ActivityProto.JobActivities message) {
    return message.getJobsList().stream()
        .map(
            it ->
                new JobActivity(
                    it.getJob(),
                    Optional.of(it.getWaitingFor()).filter(reason -> !reason.isEmpty()),
                    it.getPercentDone(),
                    it.getQueuedMs(),
                    it.getPlanningMs(),
                    it.getRunningMs(),
                    TaskOutcomeCodec.decode(it.getCounters()),
                    it.getNaiveBytes(),
                    it.getRetries()))
        .toList();
  }

  public static ActivityProto.RepairActivities encodeRepairs(List<RepairActivity> repairs) {
    var message = ActivityProto.RepairActivities.newBuilder();
    for (RepairActivity repair : repairs) {
      message
          .addRepairsBuilder()
          .setSource(repair.source().name())
          .setTarget(repair.target().name())
          .setFiles(repair.files())
          .setBytes(repair.bytes())
          .setUrgent(repair.urgent())
          .setRunningMs(repair.runningMs());
    }
    return message.build();
  }

  public static List<RepairActivity> decode(ActivityProto.RepairActivities message) {
    return message.getRepairsList().stream()
        .map(
            it ->
                new RepairActivity(
                    new WorkerId(it.getSource()),
                    new WorkerId(it.getTarget()),
                    it.getFiles(),
                    it.getBytes(),
                    it.getUrgent(),
                    it.getRunningMs()))
        .toList();
  }
}
