package acfl;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertThrows;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.Test;

public final class JsonTest {
  private static Object parseValue(String text) throws IOException {
    ByteBuffer body = StandardCharsets.UTF_8.encode("{\"v\":" + text + "}");
    return Json.parseObject(body).fields().get("v");
  }

  @Test
  public void parsesEveryType() throws IOException {
    assertEquals(
        Arrays.asList(9007199254740993L, -0.0025, 2.0, true, null, Map.of("a", List.of())),
        parseValue("[9007199254740993, -2.5E-3,2.0,\r\n true, null, {\"a\" : [ ]}]"));
    assertEquals(
        List.of(Long.MAX_VALUE, Long.MIN_VALUE, 0x1p63),
        parseValue("[9223372036854775807, -9223372036854775808, 9223372036854775808]"));
    assertEquals("é😀\n/\"", parseValue("\"é\\ud83d\\uDE00\\n\\/\\\"\""));
    assertEquals("é\"\\\t", parseValue(Json.quoteString("é\"\\\t")));
  }

  @Test
  public void rejectsInvalidText() {
    for (String text :
        List.of("", "[1,]", "[1 2]", "\"a", "\"\\x0041\"", "NaN", "1f", "1}", "[".repeat(99_999))) {
      assertThrows(InvalidDataException.class, () -> parseValue(text));
    }
  }
}
