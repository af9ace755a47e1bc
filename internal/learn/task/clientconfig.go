package task

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// ValidateClientConfig refuses a client_config that would fail on every client: an invalid value for a key that
// the client libraries read, or a key whose JSON type differs from that in previous, which deployed clients expect.
// Both arguments are valid JSON, but previous is nil for a new task.
func ValidateClientConfig(config, previous json.RawMessage) error {
	fields := decodeFields(config)
	if value, found := fields["learning_rate"]; found && !isPositive[float64](value) {
		return fmt.Errorf("client_config.learning_rate is %.100s, expected a positive number", value)
	}
	if value, found := fields["epoch_count"]; found && !isPositive[int32](value) {
		return fmt.Errorf("client_config.epoch_count is %.100s, expected a positive integer", value)
	}
	values := decodeObject(config)
	// A stored value of these keys may have the wrong type, and must remain correctable.
	delete(values, "learning_rate")
	delete(values, "epoch_count")
	return compareFieldTypes([]string{"client_config"}, values, decodeObject(previous))
}

func isPositive[Number float64 | int32](value json.RawMessage) bool {
	var number Number
	return json.Unmarshal(value, &number) == nil && number > 0
}

// decodeFields returns nil if value is not a JSON object.
func decodeFields(value json.RawMessage) (fields map[string]json.RawMessage) {
	_ = json.Unmarshal(value, &fields)
	return fields
}

// decodeObject is decodeFields for all levels at once. It keeps each number as text, so none is out of range.
func decodeObject(value json.RawMessage) (fields map[string]any) {
	decoder := json.NewDecoder(bytes.NewReader(value))
	decoder.UseNumber()
	_ = decoder.Decode(&fields)
	return fields
}

func compareFieldTypes(path []string, fields, previous map[string]any) error {
	path = append(path, "")
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if fields[key] == nil || previous[key] == nil {
			continue
		}
		path[len(path)-1] = key
		if actual, expected := getJSONType(fields[key]), getJSONType(previous[key]); actual != expected {
			return fmt.Errorf("%.200q has type %s, but clients expect its current type, %s; use a new key, or remove this one first", strings.Join(path, "."), actual, expected)
		}
		if object, isObject := fields[key].(map[string]any); isObject {
			if err := compareFieldTypes(path, object, previous[key].(map[string]any)); err != nil {
				return err
			}
		}
	}
	return nil
}

// getJSONType returns the type of a value of decodeObject other than null.
func getJSONType(value any) string {
	switch value.(type) {
	case map[string]any:
		return "object"
	case []any:
		return "array"
	case string:
		return "string"
	case bool:
		return "boolean"
	}
	return "number"
}
