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
	// expressionPattern matches the syntax of other languages, which a value would compare as text.
	expressionPattern = regexp.MustCompile(`(?i)[<>=!;{}*?]|\s(and|or|in)\s|^not\s`)
	// modelPattern matches one of Apple's model identifiers, which have a comma.
	modelPattern = regexp.MustCompile(`(^|,)[A-Za-z]+\d+,\d+(,|$)`)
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

// ValidateEligibility refuses a comparison that cannot mean what it seems to. Stored settings must stay readable and
// changeable, so UnmarshalText accepts those, and so does this if the comparisons equal previous.
func ValidateEligibility(comparisons, previous []Comparison) error {
	if slices.EqualFunc(comparisons, previous, func(left, right Comparison) bool { return left.String() == right.String() }) {
		return nil
	}
	for index, c := range comparisons {
		if reason := c.explainAmbiguity(); reason != "" {
			return fmt.Errorf("eligibility has %.200q; %s", c, reason)
		}
		for _, earlier := range comparisons[:index] {
			isShared := func(value string) bool { return slices.Contains(earlier.values, value) }
			if c.name == earlier.name && c.isInclusion() && earlier.isInclusion() && !slices.ContainsFunc(c.values, isShared) {
				return fmt.Errorf("eligibility has %.200q and %.200q, but a client must meet every comparison; list the values after one in",
					earlier, c)
			}
		}
	}
	return nil
}

func (c Comparison) isInclusion() bool { return c.operator == "==" || c.operator == "in" }

// explainAmbiguity returns "" if the comparison has one reading.
func (c Comparison) explainAmbiguity() string {
	text, isList := strings.Join(c.values, ","), strings.HasSuffix(c.operator, "in")
	switch {
	case slices.ContainsFunc(c.values, expressionPattern.MatchString):
		return "a value is compared as text, so expected one comparison, without a further operator or a wildcard"
	case slices.Contains(c.values, ""):
		return "expected a value on each side of every comma"
	case isList && modelPattern.MatchString(text):
		return "a list is split at every comma, so compare a value such as iPhone15,2 with == or !="
	case !isList && strings.Contains(text, ",") && (modelPattern.FindString(text) != text || strings.Count(text, ",") > 1):
		return c.operator + " compares the whole text, so use in or not in for a list"
	default:
		return ""
	}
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
	case c.isInclusion():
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
