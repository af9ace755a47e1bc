package acfl;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.List;
import java.util.StringJoiner;

/** The release check's request for the losses of the served model and of those at modelPaths. */
record EvaluationRequest(String ticket, List<String> modelPaths) {
  private static final int MAX_MODEL_COUNT = 8;

  /** Returns null if the check-in's reply asks for no report. */
  static EvaluationRequest parseReply(Exchange reply) throws InvalidDataException {
    String ticket = reply.getHeader("Acfl-Evaluation-Ticket");
    if (ticket.isEmpty()) {
      return null;
    }
    return new EvaluationRequest(
        ticket, ModelDecoder.parseModelPaths(reply, "Acfl-Evaluation-Urls", MAX_MODEL_COUNT));
  }

  /** Sends the finite servedLoss, and losses, which is parallel to modelPaths. */
  void sendReport(Sender sender, String clientPath, double servedLoss, List<Double> losses)
      throws IOException {
    String prefix = "{\"ticket\":" + Json.quoteString(ticket) + ",\"served_loss\":" + servedLoss;
    var report = new StringJoiner(",", prefix + ",\"losses\":[", "]}");
    losses.forEach(loss -> report.add(Double.isFinite(loss) ? loss.toString() : "null"));
    sender.sendRequest(
        Request.createJsonPost(clientPath + "/evaluations", report.toString()),
        reply -> {
          if (reply.getStatus() != HttpURLConnection.HTTP_NO_CONTENT) {
            throw new InvalidDataException("the status is %d, expected 204", reply.getStatus());
          }
          return null;
        });
  }
}
