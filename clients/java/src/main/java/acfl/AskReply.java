package acfl;

/** The reply to an ask. An absent string is empty, and an absent Retry-After is 0. */
record AskReply(
    Answer answer,
    String invitation,
    String metricsTicket,
    long retryAfterSeconds,
    boolean isIncumbentWithdrawn,
    boolean isEvaluationRequested) {
  static AskReply parseReply(Exchange reply) throws InvalidDataException {
    Answer answer = Answer.parseReply(reply);
    return new AskReply(
        answer,
        reply.getOpaqueHeader("Acfl-Invitation", 128),
        reply.getOpaqueHeader("Acfl-Metrics-Ticket", 128),
        answer.deferral().isPresent() ? reply.parseRetryAfterMillis() / 1000 : 0,
        !reply.getHeader("Acfl-Withdrawn").isEmpty(),
        !reply.getHeader("Acfl-Evaluation-Ticket").isEmpty());
  }

  boolean isDeferred() {
    return answer.deferral().isPresent();
  }
}
