package acfl;

import java.util.Map;
import java.util.StringJoiner;

/** One device's measurement, whose mean is sum / count. The cluster ignores a count of 0. */
public record Metric(double sum, long count) {
  /** Returns a JSON object. */
  static String encodeMetrics(Map<String, Metric> metrics) {
    var json = new StringJoiner(",", "{", "}");
    metrics.forEach(
        (name, metric) -> {
          Arguments.checkArgument(
              Double.isFinite(metric.sum) && metric.count >= 0,
              "metric %s is %s, expected a finite sum and a count from 0", name, metric);
          String value = "{\"sum\":" + metric.sum + ",\"count\":" + metric.count + "}";
          json.add(Json.quoteString(name) + ":" + value);
        });
    return json.toString();
  }
}
