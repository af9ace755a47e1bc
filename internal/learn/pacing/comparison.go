package pacing

import (
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var (
	comparisonPattern = regexp.MustCompile(`^([\w.-]+) +(==|!=|<=|>=|<|>|in|not in) +(\S.*)$`)
	versionPattern    = regexp.MustCompile(`^\d{1,18}(\.\d{1,18})*`)
)

// Comparison is a condition on one attribute, such as "app_version >= 5.2" or "device_class in high,mid".
// It is false if the client lacks the attribute.
type Comparison struct {
	name, operator string
	values         []string
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *Comparison) UnmarshalText(text []byte) error {
	fields := comparisonPattern.FindStringSubmatch(strings.TrimSpace(string(text)))
	if fields == nil {
		return fmt.Errorf(`eligibility has %.200q; expected "NAME OPERATOR VALUE" with ==, !=, <, <=, >, >=, in or not in`, text)
	}
	*c = Comparison{name: fields[1], operator: fields[2], values: fields[3:]}
	if strings.ContainsAny(fields[3], `"'[]()&|`) {
		return fmt.Errorf("eligibility has %.200q; expected one comparison, and values without quotes or brackets", text)
	}
	if strings.ContainsAny(c.operator, "<>") && versionPattern.FindString(fields[3]) != fields[3] {
		return fmt.Errorf("eligibility has %.200q; %s expects an integer or a version such as 5.2.1", text, c.operator)
	}
	if strings.HasSuffix(c.operator, "in") {
		c.values = strings.Split(fields[3], ",")
		for index, value := range c.values {
			c.values[index] = strings.TrimSpace(value)
		}
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (c Comparison) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

func (c Comparison) String() string {
	return c.name + " " + c.operator + " " + strings.Join(c.values, ",")
}

func (c Comparison) matchAttributes(attributes url.Values) bool {
	value := attributes.Get(c.name)
	switch {
	case !attributes.Has(c.name):
		return false
	case c.operator == "==" || c.operator == "in":
		return slices.Contains(c.values, value)
	case c.operator == "!=" || c.operator == "not in":
		return !slices.Contains(c.values, value)
	case !versionPattern.MatchString(value):
		return false
	}
	// An operator holds the symbol of each result that satisfies it.
	return strings.ContainsRune(c.operator, rune("<=>"[1+slices.Compare(parseVersion(value), parseVersion(c.values[0]))]))
}

// parseVersion returns the numbers that text starts with, without trailing zeros. It ignores a suffix such as "-beta".
func parseVersion(text string) (numbers []uint64) {
	for field := range strings.SplitSeq(versionPattern.FindString(text), ".") {
		number, _ := strconv.ParseUint(field, 10, 64) // The pattern admits no other field.
		numbers = append(numbers, number)
	}
	for len(numbers) > 0 && numbers[len(numbers)-1] == 0 {
		numbers = numbers[:len(numbers)-1]
	}
	return numbers
}
