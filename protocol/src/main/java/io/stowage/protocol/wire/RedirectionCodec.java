package io.stowage.protocol.wire;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.engine.Redirection;
import io.stowage.protocol.link.WorkerDirectory;

/** A {@link Redirection}, to and from its message. */
public final class RedirectionCodec {
  private RedirectionCodec() {}

  public static WorkerProto.Redirection encode(
      long attempt, Redirection news, WorkerDirectory directory) {
    var message =
        WorkerProto.Redirection.newBuilder().setAttempt(attempt).setFirstTask(news.firstTask());
    for (Redirection.Move move : news.moves()) {
      message
          .addMovesBuilder()
          .setFrom(move.from())
          .setTo(move.to())
          .setWorker(StageMessageCodec.encode(move.worker(), directory));
    }
    news.absentSenders().forEach(sender -> message.addAbsentSenders(sender.name()));
    return message.build();
  }

  public static Redirection decode(WorkerProto.Redirection message) {
    return new Redirection(
        message.getFirstTask(),
        message.getMovesList().stream()
            .map(
                it ->
                    new Redirection.Move(
                        it.getFrom(), it.getTo(), StageMessageCodec.decode(it.getWorker())))
            .toList(),
        message.getAbsentSendersList().stream().map(WorkerId::new).toList());
  }
}
