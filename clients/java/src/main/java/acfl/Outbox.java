package acfl;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The update in flight, and the sequence counter. The file is the only copy of both. Its key is the
 * client ID, and its body is:
 *
 * <pre>
 * sequence: u64 | example count: u32 | ticket length: u16 | ticket | body length: u32 | body
 * | task path length: u16 | task path
 * </pre>
 *
 * <p>Release 0.2.0 stored no task path. An update of another task is dropped.
 */
final class Outbox {
  // These refusals concern the credentials, the URL or the cluster, and not the update.
  private static final List<String> PRESERVING_CODES =
      Arrays.asList(
          "forbidden", "method_not_allowed", "not_found", "offset_mismatch", "overloaded",
          "rate_limited", "task_not_found", "unauthenticated");
  // More sequence conflicts than this mean that two devices are using one client ID.
  private static final int MAX_RENUMBER_COUNT = 2;
  // This exceeds the disk space of an empty outbox.
  private static final int RESERVE_BYTES = 16 << 10;

  /** sequence is the highest that was used. body is empty once the update's outcome is known. */
  private record Entry(long sequence, int exampleCount, String ticket, byte[] body) {
    static Entry createEmpty(long sequence) {
      return new Entry(sequence, 0, "", new byte[0]);
    }
  }

  record Acknowledgment(Receipt receipt, boolean isEvaluationRequested) {}

  private final StateDirectory directory;
  private final Sender sender;
  private final String clientId;
  private final String clientPath;
  private final String taskPath;
  // The file can still hold this update, although its outcome is known. Sequences start at 1.
  private long completedSequence;

  Outbox(
      StateDirectory directory,
      Sender sender,
      String clientId,
      String clientPath,
      String taskPath) {
    this.directory = directory;
    this.sender = sender;
    this.clientId = clientId;
    this.clientPath = clientPath;
    this.taskPath = taskPath;
  }

  boolean hasUpdate() throws IOException {
    return loadEntry().body.length > 0;
  }

  Acknowledgment uploadBody(Assignment.Headers checkIn, int exampleCount, byte[] body)
      throws IOException {
    Entry previous = loadEntry();
    if (previous.body.length > 0) {
      throw new IllegalStateException(
          "the outbox still holds update " + previous.sequence + ": call resumeUpload first");
    }
    // The cluster's number is the higher one if this client has lost its state.
    long sequence = Math.max(previous.sequence, checkIn.lastSequence()) + 1;
    var entry = new Entry(sequence, exampleCount, checkIn.ticket(), body);
    saveEntry(entry);
    return sendEntry(entry, 0, 0);
  }

  Optional<Receipt> resumeUpload() throws IOException {
    Entry entry = loadEntry();
    // An earlier call may have sent a part of the body.
    int offset = entry.body.length;
    return offset == 0 ? Optional.empty() : Optional.of(sendEntry(entry, offset, 0).receipt);
  }

  private Acknowledgment sendEntry(Entry entry, int offset, int renumberCount) throws IOException {
    Map<String, String> headers = new HashMap<>();
    headers.put("Acfl-Ticket", entry.ticket);
    headers.put("Acfl-Example-Count", Integer.toString(entry.exampleCount));
    String path =
        clientPath + "/updates/" + entry.sequence + "?sha256=" + Bytes.computeSha256(ByteBuffer.wrap(entry.body));
    try {
      Acknowledgment acknowledgment =
          sender.sendRequest(
              new Request("PUT", path, headers, entry.body),
              new UploadProgress(offset),
              reply ->
                  new Acknowledgment(
                      Receipt.parseBody(reply.readBody(), entry.sequence),
                      reply.getHeader("Acfl-Evaluate").equals("1")));
      removeUpdate(entry.sequence);
      return acknowledgment;
    } catch (RefusedException refusal) {
      // A conflict proves that another body holds this number, so this one was never applied.
      // sequence_superseded proves nothing, and is final.
      if (refusal.getCode().equals("sequence_conflict") && renumberCount < MAX_RENUMBER_COUNT) {
        var next = new Entry(entry.sequence + 1, entry.exampleCount, entry.ticket, entry.body);
        saveEntry(next);
        return sendEntry(next, 0, renumberCount + 1);
      }
      if (!PRESERVING_CODES.contains(refusal.getCode())) {
        removeUpdate(entry.sequence);
      }
      throw refusal;
    }
  }

  /** A failed write is not an error, because the cluster deduplicates a resend after a restart. */
  private void removeUpdate(long sequence) throws IOException {
    try {
      saveEntry(Entry.createEmpty(sequence));
    } catch (LocalException error) {
      completedSequence = sequence;
      Client.LOGGER.warning("postponing the deletion of a completed upload: " + error.getMessage());
    }
  }

  private Entry loadEntry() throws IOException {
    StoredFile.Content content;
    try {
      content = directory.getFile("outbox").readContent();
    } catch (InvalidDataException error) {
      throw new IOException(
          error.getMessage() + "; delete it to continue without its pending update", error);
    }
    if (content == null) {
      return Entry.createEmpty(0);
    }
    Arguments.checkArgument(
        content.key().equals(clientId),
        "stateDirectory belongs to client %s, not %s", content.key(), clientId);
    var input = new DataInputStream(Bytes.openStream(content.body()));
    var entry =
        new Entry(input.readLong(), input.readInt(), input.readUTF(), new byte[input.readInt()]);
    input.readFully(entry.body);
    String storedTaskPath = input.available() > 0 ? input.readUTF() : "";
    boolean isPending = storedTaskPath.equals(taskPath) && entry.sequence != completedSequence;
    return isPending ? entry : Entry.createEmpty(entry.sequence);
  }

  private void saveEntry(Entry entry) throws IOException {
    var bytes = new ByteArrayOutputStream();
    var output = new DataOutputStream(bytes);
    output.writeLong(entry.sequence);
    output.writeInt(entry.exampleCount);
    output.writeUTF(entry.ticket);
    output.writeInt(entry.body.length);
    output.write(entry.body);
    output.writeUTF(taskPath);
    // The reserve's disk space is freed for the write that empties the outbox.
    StoredFile reserve = directory.getFile("reserve");
    try {
      if (entry.body.length > 0) {
        reserve.allocateBytes(RESERVE_BYTES);
      } else {
        reserve.deleteFile();
      }
      directory.getFile("outbox").writeContent(clientId, bytes.toByteArray());
    } catch (LocalException error) {
      // The reserve can occupy the disk space that a check-in needs.
      if (entry.body.length > 0 && !hasUpdate()) {
        reserve.deleteFile();
      }
      throw error;
    }
    completedSequence = 0;
  }
}
