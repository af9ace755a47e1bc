package acfl;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A task that a device may train for.
 *
 * @param name the argument of {@link Options#setTask}
 * @param modelId equal for tasks with one initial model, such as the arms of an A/B test
 */
public record ClientTask(String name, String taskId, String modelId) {
  static List<ClientTask> parseList(Exchange reply) throws IOException {
    List<ClientTask> tasks = new ArrayList<>();
    for (Object value : Json.parseObject(reply.readBody()).getList("tasks", Object.class)) {
      JsonObject json = JsonObject.wrapValue(value);
      tasks.add(
          new ClientTask(
              json.getField("name", String.class),
              json.getField("task_id", String.class),
              json.getField("model_id", String.class)));
    }
    return tasks;
  }
}
