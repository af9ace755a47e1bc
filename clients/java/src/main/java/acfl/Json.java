package acfl;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A JSON parser, since Android and the JDK have none in common. A value is a Map, List, String,
 * Long, Double, Boolean or null.
 */
final class Json {
  private static final int MAX_DEPTH = 200;
  private static final Pattern INTEGER = Pattern.compile("-?[0-9]{1,19}");
  private static final Pattern NUMBER = Pattern.compile("-?[0-9]+(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  private final String text;
  private int offset;

  private Json(String text) {
    this.text = text;
  }

  static JsonObject parseObject(ByteBuffer utf8) throws InvalidDataException {
    var parser = new Json(StandardCharsets.UTF_8.decode(utf8.duplicate()).toString());
    Object value = parser.readValue(0);
    parser.skipWhitespace();
    if (parser.offset < parser.text.length()) {
      throw parser.createError("the end");
    }
    return JsonObject.wrapValue(value);
  }

  static String quoteString(String value) {
    var quoted = new StringBuilder("\"");
    for (char character : value.toCharArray()) {
      if (character < ' ' || character == '"' || character == '\\') {
        quoted.append(String.format(Locale.ROOT, "\\u%04x", (int) character));
      } else {
        quoted.append(character);
      }
    }
    return quoted.append('"').toString();
  }

  private Object readValue(int depth) throws InvalidDataException {
    if (depth > MAX_DEPTH) {
      throw createError("a depth of at most " + MAX_DEPTH);
    }
    if (skipToken('{')) {
      Map<String, Object> fields = new LinkedHashMap<>();
      while (hasNextElement('}', fields.isEmpty())) {
        requireToken('"');
        String name = readString();
        requireToken(':');
        fields.put(name, readValue(depth + 1));
      }
      return Collections.unmodifiableMap(fields);
    }
    if (skipToken('[')) {
      List<Object> elements = new ArrayList<>();
      while (hasNextElement(']', elements.isEmpty())) {
        elements.add(readValue(depth + 1));
      }
      return Collections.unmodifiableList(elements);
    }
    return skipToken('"') ? readString() : readLiteral();
  }

  private boolean hasNextElement(char terminator, boolean isFirst) throws InvalidDataException {
    if (skipToken(terminator)) {
      return false;
    }
    if (!isFirst) {
      requireToken(',');
    }
    return true;
  }

  private Object readLiteral() throws InvalidDataException {
    int start = offset;
    while (offset < text.length() && ",]} \t\r\n".indexOf(text.charAt(offset)) < 0) {
      offset++;
    }
    String literal = text.substring(start, offset);
    if (INTEGER.matcher(literal).matches() && new BigInteger(literal).bitLength() < Long.SIZE) {
      return Long.valueOf(literal);
    }
    if (NUMBER.matcher(literal).matches()) {
      return Double.valueOf(literal);
    }
    return switch (literal) {
      case "true", "false" -> Boolean.valueOf(literal);
      case "null" -> null;
      default -> throw createError("a value");
    };
  }

  private String readString() throws InvalidDataException {
    var value = new StringBuilder();
    for (char character = readCharacter(); character != '"'; character = readCharacter()) {
      value.append(character == '\\' ? readEscape() : character);
    }
    return value.toString();
  }

  private char readEscape() throws InvalidDataException {
    char escape = readCharacter();
    int index = "\"\\/bfnrt".indexOf(escape);
    if (index >= 0) {
      return "\"\\/\b\f\n\r\t".charAt(index);
    }
    int codeUnit = 0;
    for (int digitIndex = 0; digitIndex < 4; digitIndex++) {
      int digit = Character.digit(readCharacter(), 16);
      if (escape != 'u' || digit < 0) {
        throw createError("an escape sequence");
      }
      codeUnit = 16 * codeUnit + digit;
    }
    return (char) codeUnit;
  }

  private char readCharacter() throws InvalidDataException {
    if (offset == text.length()) {
      throw createError("a closing quote");
    }
    return text.charAt(offset++);
  }

  private void requireToken(char token) throws InvalidDataException {
    if (!skipToken(token)) {
      throw createError("'" + token + "'");
    }
  }

  private boolean skipToken(char token) {
    skipWhitespace();
    boolean isNext = offset < text.length() && text.charAt(offset) == token;
    if (isNext) {
      offset++;
    }
    return isNext;
  }

  private void skipWhitespace() {
    while (offset < text.length() && " \t\r\n".indexOf(text.charAt(offset)) >= 0) {
      offset++;
    }
  }

  private InvalidDataException createError(String expected) {
    return new InvalidDataException("invalid JSON at offset %d: expected %s", offset, expected);
  }
}
